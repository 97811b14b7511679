"""script BINARY [--control] [how=pending|plain|broad|nat|vouched|joins]: switch a installs a route that loops with b's. b ends the loop 12 ms later.
Both sources speak the agents' protocol over HTTP, and are heard 35 ms late, so neither is stale. a's report loses its `seq` to an unrelated gated change, amid
u's untimed reports. b's change is: `pending`, gated 300 ms before, and confirmed by progress; `plain`, `broad` or `nat`, a timed report; `vouched` or `joins`, a
timed report that is 500 ms late while b is vouched for or signed off. Each loop must get an alarm or an `unchecked` line. --control: no change is gated for a."""
from rig import *
import threading
HOW = next((w[4:] for w in sys.argv if w.startswith("how=")), "pending")
N, LAG, LOOP = 14, 35_000, 12_000
P = lambda i: f"10.9.{i}.0/24"
Q = lambda i: f"10.8.{i}.1"
NET = {"switches": [{"name": n, "edge_ports": ["h"]} for n in "abu"], "links": [["a", "x", "b", "x"]]}
base = [route(s, "0.0.0.0/0", ["h"]) for s in "abu"]
for i in range(N):
    if HOW == "nat": base += [route("b", P(i), {"set": {"dst": Q(i)}}), route("b", Q(i) + "/32", {"set": {"dst": f"10.9.{i}.1"}, "ports": ["x"]})]
    else: base += [route("b", f"10.{100 + i}.0.0/16" if HOW == "broad" else P(i), ["x"])]
c = Cluster(network=NET).begin(base)
spawn([BIN, "--json", "watch", "--from", "0"], "watch.err", stdout=open("watch.json", "w"), env=c.env())
c.must("switch", "agentless", "--reason", "test", "u")
now = lambda: int(time.time() * 1e6)
def post(path, *lines):
    code, body = c.http("POST", "/v1/" + path, list(lines)); code == 200 or scene(f"{path}: {code} {body}")
    return [json.loads(it) for it in body.splitlines()]
lock, seq, installed, due, said, speaking = threading.Lock(), dict(a=0, b=0), dict(a=0, b=0), [], [0], ["a", "b"]
def progress():
    while True:
        with lock:
            t = said[0] = now() - LAG
            while due and due[0][0] <= t: due.pop(0)[1]()
            lines = [{"switch": s, "time_us": t, "seq": seq[s], "installed": installed[s], "is_quiet": True} for s in speaking]
        c.http("POST", "/v1/progress", lines); time.sleep(.004)
def untimed():
    p, n = spawn([BIN, "submit", "-"], "u.out", stdin=subprocess.PIPE, text=True, env=c.env()), 0
    with contextlib.suppress(BrokenPipeError):
        while True: n += 1; p.stdin.write(text([route("u", "10.70.0.0/24", ["h"], n)])); p.stdin.flush(); time.sleep(.003)
for s in "ab":  # An agent begins so.
    ops = [{"op": "clear"}, {"op": "set_interfaces", "interfaces": []}] + [op for it in base if it["switch"] == s for op in it["ops"]]
    post("changes", {"switch": s, "seq": 1, "resync": True, "time_us": now() - LAG, "ops": ops})[0].get("result") == "safe" or scene("no resync")
    seq[s] = installed[s] = 1
for it in progress, untimed: threading.Thread(target=it, daemon=True).start()
time.sleep(1.5)
def gate(s, dst, action=["h"]):
    for _ in range(20):
        v = post(f"changes?if_safe=true&attempt={now()}", route(s, dst, action))[0]
        if v.get("recorded"): return v
        time.sleep(.1)
    scene(f"not gated: {v}")
def send(line): threading.Thread(target=lambda: post("changes", line), daemon=True).start()
seq["a"] = installed["a"] = gate("a", "10.50.255.0/24")["seq"]; time.sleep(.5)
if HOW == "vouched": c.must("switch", "vouch", "--for", "1h", "--reason", "test", "b")
tries = []
for i in range(N):
    dst = f"10.{100 + i}.1.0/24" if HOW == "broad" else P(i)
    mend = {"broad": f"10.{100 + i}.0.0/16", "nat": Q(i) + "/32"}.get(HOW, dst)
    if HOW == "pending":
        g = gate("b", mend); seq["b"] = g["seq"]
        post("wait", g)[0].get("install") == "clear" or scene("not clear"); time.sleep(.3)
    if HOW in ("vouched", "joins"):
        with lock: speaking.remove("b")
        time.sleep(.03)
        if HOW == "joins": post("progress", {"switch": "b", "time_us": now() - LAG, "seq": seq["b"], "sign_off": True})
        time.sleep(.2)
    own = None if CONTROL else gate("a", f"10.50.{i}.0/24")
    with lock:
        if own: seq["a"] = installed["a"] = own["seq"]
        t = said[0] + 1; seq["a"] += 1; send(route("a", dst, ["x"], seq["a"], time_us=t)); tries.append([dst, seq["a"], seq["b"] + (HOW != "pending"), now() - t])
        def report(): seq["b"] += 1; installed["b"] = seq["b"]; send(route("b", mend, ["h"], seq["b"], time_us=t + LOOP))
        def confirm():  # An agent reports progress every 10 ms, so once in the loop, even if load has delayed this script's thread.
            post("progress", {"switch": "b", "time_us": t + LOOP - 1, "seq": seq["b"], "installed": installed["b"], "is_quiet": True}); installed["b"] = seq["b"]
        if HOW == "pending": due.append((t + LOOP, confirm))
        elif "b" in speaking: due.append((t + LOOP, report))
    time.sleep(.5)
    if "b" not in speaking:
        with lock: report(); speaking.append("b")
        time.sleep(.3)
time.sleep(7)
until(lambda: not any(c.status().get(it) for it in ("late_reports", "suspicions")), 8)
rows, silent = [json.loads(it) for it in open("watch.json") if it.endswith("\n")], 0
for dst, a, b, age in tries:
    own = [it for it in rows if (it["switch"], it["seq"]) in (("a", a), ("b", b))]
    told = [f"{it['switch']}:{it.get('result') or '+'.join(k for k in ('late', 'unchecked', 'withdrawn', 'expired') if it.get(k))}" for it in own]
    sum("result" in it for it in own) >= 2 or scene(f"no verdicts for {dst}: {own}")
    is_silent = all(it.endswith(":safe") or it == "a:withdrawn" or it == "a:unsafe" and "a:withdrawn" in told for it in told); silent += is_silent
    say(dst, f"sent {age // 1000} ms after its install:", *told, "<-- silent" * is_silent)
say("others:", [it for it in rows if "result" not in it and (it["switch"], it["seq"]) not in [k for t in tries for k in (("a", t[1]), ("b", t[2]))]][:3])
finish(silent > 0, f"{HOW}: {silent} of {N} loops of {LOOP // 1000} ms got no line, or an alarm that was withdrawn")
