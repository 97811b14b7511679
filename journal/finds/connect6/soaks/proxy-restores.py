"""TLS, an own-rules-only proxy, racing controllers, slow and failing writes, through restores, restarts and pauses. MODE=enforce or observe."""
from rig import *
import random, logging
logging.disable(logging.CRITICAL); signal.alarm(560)
R, MODE = random.Random(int(os.environ.get("V", 1))), os.environ.get("MODE", "enforce")
P = [f"10.3.{i}.0/24" for i in range(3)]
cluster(TRIANGLE, [rule("c", "10.3.0.0/16", ["hosts"])], tls=True)
S = {n: P4Switch(ROUTER, [route(p, 2) for p in P], device=i) for i, n in enumerate("ab", 1)}
conf = [S["a"].config("a", {1: "to-b", 2: "to-c"}), S["b"].config("b", {1: "to-a", 2: "to-c"})]
cred = credential("px", "--switches", "a,b", "--own-rules-only")
boot = lambda: proxy_as(cred, conf, mode=MODE, late_write_ms=1500)
px = boot(); time.sleep(3); need(until(lambda: not blind(), 30), "blind")
loops, stats, go, busy = [], {}, threading.Event(), set()
def look():
    for p in P:
        if S["a"].has(route(p, 1)) and S["b"].has(route(p, 1)): loops.append(p)
for s in S.values():
    s.after_update = look; s.before_write = s.before_answer = lambda: time.sleep(R.choice([0, 0, 0, 0, .02, .1]))
def control(n, own):
    cs = {}
    while go.wait():
        busy.add(n); name, p, port = R.choice("ab"), own or R.choice(P), R.choice([1, 2])
        if own and port == 1 and S["b" if name == "a" else "a"].has(route(p, 1)): port = 2
        try:
            if name not in cs: cs[name] = Controller(S[name].device)
            k = cs[name].write(MODIFY, route(p, port)); 
            if k not in ("OK", "FAILED_PRECONDITION"): k += cs.pop(name).why[:60]; time.sleep(2 if own else .1)
        except Exception as e: k = type(e).__name__; cs.clear(); time.sleep(.3)
        stats[k] = stats.get(k, 0) + 1; busy.discard(n); time.sleep(.01)
for n in range(3): threading.Thread(target=control, args=(n, P[n] if MODE == "observe" else None), daemon=True).start()
backup(); end = time.time() + int(os.environ.get("S", 200))
while time.time() < end:
    seen = len(watched()); go.set(); time.sleep(1); faults = R.sample(["restore", "restore", "backup", "leader", "proxy", "pause-proxy", "verifiers", "gateways"], 2)
    for f in faults:
        if f == "restore": restore()
        if f == "backup":
            until(is_whole, 30); backup()
        if f == "proxy": px.kill(); px.wait(); px = boot()
        if f == "pause-proxy": px.send_signal(signal.SIGSTOP); time.sleep(R.choice([.3, 3])); px.send_signal(signal.SIGCONT)
        down = [status().get("leader") or "log1"] if f == "leader" else [n for n in PORTS if n[:-1] + "s" == f]
        for n in down: stop(n)
        time.sleep(R.random() * 2)
        for n in down: start(n)
    until(is_whole, 30)
    now = status()
    if any(it["switch"] == "c" for it in now.get("blind_spots", [])):
        must("submit", lines=[{"switch": "c", "seq": int(time.time()), "resync": True, "ops": [{"op": "clear"}, *rule("c", "10.3.0.0/16", ["hosts"])["ops"]]}])
    time.sleep(2); go.clear(); t = time.time(); until(lambda: not busy, 70); ok = until(lambda: not blind(), 40); t = time.time() - t; time.sleep(1)
    wrong = [(n, p) for n in S for rec in [routes_of(n)] for p in P if (rec.get(p) == {"ports": ["to-c"]}) != S[n].has(route(p, 2))]
    left = [op for n in S for op in recorded(n) if op["op"] == "set_unmodelled"]
    alarms = [it for it in watched()[seen:] if "loop" in kinds(it) and not it.get("withdrawn")]
    print(faults, f"{t:.0f}s", "" if ok else f"STUCK {status().get('blind_spots')}", "WRONG" * bool(wrong), left or "", f"REAL {len(loops)}" * bool(loops), status().get("overdue") or "", px.poll() or "")
    for it in alarms[:2]:
        print("  ALARM", brief(it), it.get("meta"))
    if alarms:
        at = alarms[0]["position"]; print(*("      " + json.dumps(it)[:420] for it in run("history", "--from", max(1, at - 12), "--until", at + 6)[1][::-1]), sep="\n")
    loops.clear()
print(stats); leave(0)
