"""Three routers share a LAN. Shutting r1's interface on it, with the `expect` for its subnet that gate.md asks for, passes the gate,
and `trace` is then sure that h1 reaches h2. Really the whole rack is cut off. --control joins r1 and r2 by a plain cable."""
from routers import *
if CONTROL:
    machines("r1 r2", "h1 h2"); numbers = (1, 2)
    cable("r1", "core", "10.9.0.1/24", "r2", "core", "10.9.0.2/24")
else:
    machines("r1 r2 r3", "h1 h2 h3 sw"); numbers = (1, 2, 3)
    sh("sw", "ip link add br0 type bridge; ip link set br0 up")
    for n in numbers:
        cable(f"r{n}", "core", f"10.9.0.{n}/24", "sw", f"p{n}", ""); sh("sw", f"ip link set p{n} master br0")
for n in numbers:
    host(f"h{n}", f"10.{n}.0.10/24", f"r{n}", "lan", f"10.{n}.0.1/24")
    for m in set(numbers) - {n}: sh(f"r{n}", f"ip route add 10.{m}.0.0/24 via 10.9.0.{m}")
settle(); need(send("h1", "10.1.0.10", "10.2.0.10", wait=2), "h1 doesn't reach h2"); dump(); imported()
os.environ["HOPCHECK_SERVER"] = "127.0.0.1:11800"
start(None, [H, "up", "--dir", "c", "--network", "model/network.json", "--port", "11800", "--gateways", "1", "--verifiers", "1", "--replicas", "1"], "up.log")
need(until(lambda: "ready" in open("up.log").read(), 40) and hc("load", "model/base.jsonl").returncode == 0, "no cluster")
write("shut.jsonl", {"switch": "r1", "ops": [{"op": "set_port", "port": "core", "up": False}], "expect": [{"kind": "black_hole", "match": {"dst": "10.9.0.0/24"}}]})
gated = hc("submit", "--if-safe", "shut.jsonl"); print(gated.stdout)
need(gated.returncode != 2, gated.stderr)
if gated.returncode: judge(True, "the gate turns the shut down")
sh("r1", "ip link set core down")
print(hc("trace", "--from", "r1", "--port", "lan", "--dst", "10.2.0.10").stdout)
judge(send("h1", "10.1.0.10", "10.2.0.10"), "the gate passed a shut that cuts h1 off from h2")
