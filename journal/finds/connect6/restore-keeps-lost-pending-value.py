"""X (leaf1 goes by spine2) is gated, and then the log is restored from a backup that lacks it. X's `wait` and `undo` fail, so it is never installed.

leaf1's agent puts X's value in its resync all the same, and nothing is pending in the new log. So Y (spine1 goes back by leaf1), which is
safe only after X, is safe and clear, and real packets loop. --control: the backup is taken after X. OUTAGE=seconds lengthens the outage.
"""
from lab import *
import tomllib

RACK = "10.1.2.0/24"
fabric()
cluster()
agents(*ROUTERS)
backup = lambda: need(hc("log", "backup", "--config", "c/cluster.toml", "bk").returncode == 0, "no backup")
status = lambda: json.loads(hc("status", "--json").stdout or '{"blind_spots": 1}')
CONTROL or backup()
lineage = hc("status", "--lineage").stdout.split()
x = passed("leaf1", route(RACK, "up2"))
time.sleep(2)
CONTROL and backup()
nodes = json.load(open("c/nodes.json"))
logs = [it for it in (nodes["nodes"] if isinstance(nodes, dict) else nodes) if it["name"].startswith("log")]
for it in logs: os.kill(it["pid"], signal.SIGKILL)
time.sleep(float(os.environ.get("OUTAGE", .5)))
for it in tomllib.load(open("c/cluster.toml", "rb"))["nodes"]:
    if it["role"] == "log": shutil.rmtree(os.path.join("c", it["data_dir"]))
need(hc("log", "restore", "--config", "c/cluster.toml", "--name", "log1", "bk").returncode == 0, "no restore")
for it in logs: start(None, it["command"], it["name"])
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
