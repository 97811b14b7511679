"""As connect6's restore-keeps-lost-pending-value, but leaf1's agent is away (paused) during the restore, and an untimed report takes the lost seq first.

X (leaf1 goes by spine2) is lost by the restore and never installed. The agent's reading then ends at X's seq, so it keeps X's value, and puts it in its resync.
Y (spine1 goes back by leaf1), which is safe only after X, is safe and clear, and real packets loop. --control: no other change comes first.
VOUCH=1: that change is a gated one, after a vouch.
"""
from lab import *
import tomllib

RACK = "10.1.2.0/24"
fabric()
cluster()
agents(*ROUTERS)
backup = lambda: need(hc("log", "backup", "--config", "c/cluster.toml", "bk").returncode == 0, "no backup")
status = lambda: json.loads(hc("status", "--json").stdout or '{"blind_spots": 1}')
backup()
lineage = hc("status", "--lineage").stdout.split()
x = passed("leaf1", route(RACK, "up2"))
time.sleep(2)
AGENTS["leaf1"].send_signal(signal.SIGSTOP)
nodes = json.load(open("c/nodes.json"))
logs = [it for it in (nodes["nodes"] if isinstance(nodes, dict) else nodes) if it["name"].startswith("log")]
for it in logs: os.kill(it["pid"], signal.SIGKILL)
time.sleep(float(os.environ.get("OUTAGE", .5)))
for it in tomllib.load(open("c/cluster.toml", "rb"))["nodes"]:
    if it["role"] == "log": shutil.rmtree(os.path.join("c", it["data_dir"]))
need(hc("log", "restore", "--config", "c/cluster.toml", "--name", "log1", "bk").returncode == 0, "no restore")
for it in logs: start(None, it["command"], it["name"])
need(until(lambda: status().get("ready"), 40), "it didn't come back")
need(until(lambda: [it["switch"] for it in status().get("blind_spots", [])] == ["leaf1"], 20), "the others stayed blind")
if os.environ.get("VOUCH"):
    # The operator vouches for the switch while its agent is away, and a controller deploys something else.
    print("  vouch:", (r := hc("switch", "vouch", "--reason", "its agent is away", "--for", "5s", "leaf1")).stdout.strip(), r.stderr.strip())
    w = gate("leaf1", {"op": "set_route", "dst": "10.77.0.0/24", "action": "discard"})
    need(w.get("recorded") and w["seq"] == x, w)
    sh("leaf1", "ip route add blackhole 10.77.0.0/24")
    hc("confirm", "leaf1", str(x))
    time.sleep(6)
elif not CONTROL:
    # An untimed report, as of a route that an operator has added by hand while the agent is away.
    sh("leaf1", "ip route add blackhole 10.77.0.0/24")
    w = hc("submit", "--json", "-", input=json.dumps({"switch": "leaf1", "seq": x, "ops": [{"op": "set_route", "dst": "10.77.0.0/24", "action": "discard"}]}) + "\n")
    print("  X had seq", x, "and another change:", w.stdout.strip()[:200])
    need("position" in w.stdout, w.stdout)
AGENTS["leaf1"].send_signal(signal.SIGCONT)
need(until(lambda: not status().get("blind_spots"), 40), "it stayed blind")
if lineage: print("  X's wait:", hc("wait", "--lineage", lineage[0], "leaf1", str(x)).stderr.strip())
time.sleep(1)
print("  leaf1 has", sh("leaf1", f"ip route show {RACK}").strip(), "and the record", [op for it in hc("show", "leaf1", "--json").stdout.splitlines() for op in json.loads(it).get("ops", []) if op.get("dst") == RACK])
y = gate("spine1", route(RACK, "dn1"))
print("  Y:", brief(y))
if y.get("recorded"):
    waiting = waiter("spine1", y["seq"])
    if until(lambda: waiting.poll() is not None, 3) and print("  " + waiting.stdout.read().strip()) is None and waiting.poll() == 0:
        sh("spine1", f"ip route replace {RACK} via 10.2.11.2")
        hc("confirm", "spine1", str(y["seq"]))
looped = loops()
print("  a real ping loops:", looped)
finish(not looped)
