"""Agents through restores, with pauses, churn and a pending change. Each switch must soon be known again, with its router's routes."""
from lab import *
import random
R = random.Random(int(os.environ.get("V", 1)))
fabric(); cluster(); agents(*ROUTERS); watch()
nodes = json.load(open("c/nodes.json")); nodes = nodes["nodes"] if isinstance(nodes, dict) else nodes
logs = {n["name"]: n for n in nodes if n["name"].startswith("log")}
import tomllib
dirs = {n["name"]: os.path.join("c", n["data_dir"]) for n in tomllib.load(open("c/cluster.toml", "rb"))["nodes"] if n["role"] == "log"}
st = lambda: json.loads(hc("status", "--json").stdout or '{"blind_spots": 1}')
def backup(): shutil.rmtree("bk", ignore_errors=True); r = hc("log", "backup", "--config", "c/cluster.toml", "bk"); need(r.returncode == 0, r.stderr)
def move():
    for _ in range(R.randrange(3)): sh("leaf1", f"ip route replace 10.1.2.0/24 via 10.2.1{R.choice('12')}.1"); time.sleep(R.choice([0, .2]))
def maybe():
    if R.random() < .5: s = R.choice([signal.SIGSTOP, signal.SIGCONT]); AGENTS["leaf1"].send_signal(s); did.append(s.name)
    else: did.append("-")
    move()
backup(); end = time.time() + int(os.environ.get("S", 200))
while time.time() < end:
    did = []; seen = len(verdicts("watch"))
    if R.random() < .5:
        v = gate("leaf1", route("10.1.2.0/25", R.choice(["up1", "up2"]))); did.append(f"gated {v.get('recorded')}")
        if v.get("recorded"): hc("wait", "leaf1", str(v["seq"]))
    else: v = {}
    maybe(); R.random() < .6 and (backup(), did.append("backup")); maybe()
    if v.get("recorded"): hc("undo", "--not-installed", "leaf1", str(v["seq"]))
    for n in logs.values(): os.kill(n["pid"], 9)
    time.sleep(.5); maybe()
    for d in dirs.values(): shutil.rmtree(d)
    r = hc("log", "restore", "--config", "c/cluster.toml", "--name", "log1", "bk"); need(r.returncode == 0, r.stderr)
    for name, n in logs.items(): n["pid"] = start(None, n["command"], name).pid
    until(lambda: st().get("ready"), 30); time.sleep(R.choice([0, 2])); maybe(); AGENTS["leaf1"].send_signal(signal.SIGCONT)
    t = time.time(); ok = until(lambda: not st().get("blind_spots"), 70, .3); t = time.time() - t; time.sleep(1)
    ops = [op for l in hc("show", "leaf1", "--json").stdout.splitlines() for op in json.loads(l).get("ops", [])]
    rec = next(op["action"]["ports"][0] for op in ops if op.get("dst") == "10.1.2.0/24" and op["op"] == "set_route")
    print(did, f"{t:.0f}s", "" if ok else st().get("blind_spots"), "" if rec in sh("leaf1", "ip route show 10.1.2.0/24") else "WRONG", [op.get("id") or op["dst"] for op in ops if op["op"] == "set_unmodelled" or op.get("dst") == "10.1.2.0/25"], [brief({"result": "late", **x}) for x in verdicts("watch")[seen:] if x.get("violations")], [r for r in ROUTERS if AGENTS[r].poll() is not None])
