"""A spine's unused port is shut between two dumps. `import` leaves the port out of the network, but writes a change that names it,
which the gate and dry runs refuse. --control: the port stays as it is, and only a route changes."""
from scene import *

machines("leaf1 leaf2 spine1", "h1 h2 nowhere")
for l in (1, 2):
    host(f"h{l}", f"10.1.{l}.10/24", f"leaf{l}", "lan", f"10.1.{l}.1/24")
    cable(f"leaf{l}", "up1", f"10.2.{l}.1/31", "spine1", f"p{l}", f"10.2.{l}.0/31")
    sh("spine1", f"ip route add 10.1.{l}.0/24 via 10.2.{l}.1 proto bgp")
    sh(f"leaf{l}", f"ip route add 10.1.{3 - l}.0/24 proto bgp via 10.2.{l}.0")
cable("spine1", "p3", "", "nowhere", "loose", "")
settle(); dump("before")
sh("spine1", "ip route add 10.1.1.0/25 via 10.2.1.1 proto bgp" + "; ip link set p3 down" * (not CONTROL))
settle(); dump("after"); imported("linux", "before", "after")
print(open("model/changes.jsonl").read()[:500])
run("check", "model/changes.jsonl")
start(None, [H, "up", "--dir", DIR + "/c", "--network", "model/network.json", "--port", "11800"], "up.log")
need(until(lambda: "\nready" in "\n" + open("up.log").read(), 40), "no cluster")
os.environ["HOPCHECK_SERVER"] = "127.0.0.1:11800"
need(hc("load", "model/base.jsonl").returncode == 0, "no base")
r = hc("submit", "--if-safe", "model/changes.jsonl")
print(r.stdout + r.stderr)
judge(r.returncode == 0, f"gating import's own harmless change exits with {r.returncode}")
