"""upgrade.py OLD NEW [--seed N] [--tls] [--five] [--faults] [--power] [--members] [--control]

Upgrades a cluster of OLD one node at a time under load, as docs/operations.md says; goes back; upgrades again; takes a backup;
raises the format; and returns to OLD by restoring that backup. Throughout it has streams of reports, timed sources, gated
deployers, a watch, waivers, and alerts that stand or come and go, with a real Alertmanager and a plain receiver.
--faults adds kills, pauses and partitions between the steps, --power adds power cuts, and --members replaces log nodes. --control runs NEW throughout.
Exits with 0 if nothing acknowledged is lost, no answer is wrong, and each alert came, stayed and got its end.
"""
import os, sys
if not os.environ.get("RIG_IN_NS"):
    os.environ["OLD_HOPCHECK"] = os.path.abspath(sys.argv.pop(1))
os.environ.setdefault("RIG_SECONDS", "900")
from scene import *
import collections, glob, random

def flag(name): return "--" + name in sys.argv
SEED = int(sys.argv[sys.argv.index("--seed") + 1]) if flag("seed") else 1
R, OLD, PATIENCE = random.Random(SEED), BIN if CONTROL else OLD, 60
GATED, TIMED, STREAMS, ACTORS = ["g1", "g2", "g3"], ["tA", "tB"], ["b1", "b2"], range(8)
PAIRS = [(f"in{k}", f"out{k}") for k in ACTORS]
NET = {"switches": [{"name": n, "edge_ports": ["h"]} for n in GATED + TIMED + STREAMS + ["blind", "odd"] + [s for p in PAIRS for s in p]],
       "links": [["g1", "g2", "g2", "g1"], ["g1", "g3", "g3", "g1"], ["g2", "g3", "g3", "g2"]] + [[a, "x", b, "x"] for a, b in PAIRS + [TIMED]]}
ALL = [it["name"] for it in NET["switches"]]
TP, GP = [f"10.{100 + i // 250}.{i % 250}.0/24" for i in range(6000)], [f"10.50.{i}.0/24" for i in range(3)]
true = {s: {"0.0.0.0/0": "deny"} for s in ALL if s[:2] not in ("in", "ou")}
for k, (a, b) in enumerate(PAIRS):
    true[a], true[b] = {P(k): ["x"]}, {P(k): ["h"]}
    for s in (a, b): true[s].update({P(j): "deny" for j in ACTORS if j != k} | {"10.32.0.0/11": "deny", "10.64.0.0/10": "deny"})
for s in GATED: true[s].update({p: ["h"] for p in GP})
true["tA"].update({p: ["x"] for p in TP}); true["tB"].update({p: ["h"] for p in TP})

class Nodes(Mixed):
    def start(self, *names):
        for n in names or self.all():
            group = {"group": self.port(n)} if flag("faults") and not flag("power") else {}
            self.procs[n] = spawn([self.bins[n], "node", "--config", "cluster.toml", "--name", n], n + ".out", **group)
c = Nodes(network=NET, binary=OLD, gateways=2, verifiers=3, logs=5 if flag("five") else 3, tls=flag("tls"), extra="[log]\nsnapshot_after_kib = 512\n")
c.bins = dict.fromkeys(c.all(), OLD)
if flag("power"):
    import power
    disks = {n: power.Disk(n) for n in c.logs}
bad, count, lock, threads = [], collections.Counter(), threading.Lock(), []
seqs, verdicts, is_loading, has_sources = collections.Counter(), {}, True, True
def wrong(*words): bad.append(words); log("WRONG", *words)
def thread(work, *args):
    def guarded():
        try: work(*args)
        except Exception: wrong("harness", traceback.format_exc())
    it = threading.Thread(target=guarded, daemon=True); it.start(); return it
def now_us(): return int(time.time() * 1e6)
def note(v):
    first = verdicts.setdefault((v["switch"], v["seq"]), v)
    if (first["position"], first["result"]) != (v["position"], v["result"]): wrong("two verdicts", first, v)
def cli(*words, lines=None):
    """Rides out outages, and returns the last line."""
    while True:
        status, out = c.run("--json", *words, lines=lines, seconds=120)
        rows = [json.loads(it) for it in out.splitlines() if it.startswith("{")]
        if status in (0, 1, 3) or rows and "error" not in rows[0]: return rows[-1] if rows else {}
        count[f"error {words[0]}: {out[:90]}"] += 1
        if words[0] == "undo" and "leader" not in out: return {}
        time.sleep(.3)
def report(s, ops, **more):
    seqs[s] += 1
    v = cli("submit", "-", lines=[{"switch": s, "seq": seqs[s], "ops": ops, **more}])
    note(v) if "position" in v else wrong("report", v)
    return v
def put(s, dst, action):
    true[s].pop(dst) if action is None else true[s].update({dst: action})
    return report(s, [op(dst, action)])

def stream(s):
    r = random.Random(s)
    while is_loading:
        child = spawn([c.bin, "--json", "submit", "-"], "streams.err", stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=c.env())
        reader = thread(lambda: [note(v) if v.get("result") == "safe" else wrong("stream", v) for v in map(json.loads, child.stdout) if "result" in v])
        for _ in range(400):
            if not is_loading: break
            for _ in range(10):
                dst = f"10.70.{r.randrange(250)}.0/24"; seqs[s] += 1; true[s][dst] = r.choice([["h"], "deliver"])
                child.stdin.write(text([route(s, dst, true[s][dst], seqs[s])]))
            child.stdin.flush(); time.sleep(.025)
        child.stdin.close(); child.wait(); reader.join()

installed, swaps = {s: [] for s in TIMED}, []
def installer():
    def install(s, p, a):
        with lock:
            seqs[s] += 1; true[s][p] = [a]; installed[s].append(route(s, p, [a], seqs[s], time_us=now_us()))
        return s, seqs[s]
    r = random.Random(SEED)
    for p in TP:
        if not is_loading: break
        loops = r.random() < .3
        first, second = [("tA", p, "h"), ("tB", p, "x")][::-1 if loops else 1]
        a = install(*first); time.sleep(.02); swaps.append((p, loops, a, install(*second), round(time.time() - T0, 1))); time.sleep(.08)
def source(s):
    r, sent, g = random.Random(s + str(SEED)), 0, 0
    def deliver(lines, g):
        while lines:
            g += 1; code, body = c.http("POST", "/v1/changes", lines, gateway=c.gateways[g % 2], seconds=30)
            for v in map(json.loads, body.splitlines() if code == 200 else []):
                if v.get("result") == "refused": return wrong("refused", v)
                if "result" in v and v.get("reason") not in ("held", "deadline"): note(v)
            lines = [it for it in lines if (s, it["seq"]) not in verdicts]; time.sleep(.1)
    while has_sources:
        if r.random() < .01: time.sleep(r.random() * .8)
        with lock: t, n = now_us(), seqs[s]
        if sent < len(installed[s]): new = installed[s][sent:]; sent += len(new); thread(deliver, new, r.randrange(2))
        g += c.http("POST", "/v1/progress", [{"switch": s, "time_us": t, "seq": n}], gateway=c.gateways[g % 2], seconds=1)[0] != 200
        time.sleep(.02)

def deployer(n):
    r, i = random.Random(SEED * 100 + n), 0
    while is_loading:
        i += 1; s, p = r.choice(GATED), r.choice(GP); a = r.choice([x for x in GATED if x != s] + ["h"])
        v = cli("submit", "--if-safe", "--key", f"k{n}-{i}", "-", lines=[route(s, p, [a])])
        count[f"gate {v.get('result')} {str(v.get('reason', ''))[:40]}"] += 1
        if not v.get("recorded"): continue
        note(v); state = cli("wait", s, v["seq"]).get("install"); count[f"wait {state}"] += 1
        time.sleep(r.random() * .3)
        if state == "clear" and r.random() < .85:
            with lock:
                true[s][p], at, seen = [a], s, []
                while at != "h" and at not in seen: seen.append(at); at = true[at][p][0]
                if at != "h": wrong("a clear change looped", v, seen)
            cli("confirm", s, v["seq"])
        else:
            u = cli("undo", *["--not-installed"] * (c.bin == BIN), s, v["seq"])
            if "seq" not in u: wrong("undo failed", v); continue
            note(u)
            if cli("wait", s, u["seq"]).get("install") == "clear": cli("confirm", s, u["seq"])

def heard(test):
    """Whether the Alertmanager and the plain receiver each have such an alert."""
    while (has := listed()) is None: time.sleep(.1)
    return [any(map(test, alerts)) for alerts in (has, list(plain.values()))]
def naming(k): return lambda it: it["labels"]["alertname"] == "HopcheckFault" and P(k) in it["annotations"].get("destinations", "") and it["labels"]["severity"] == "critical"
def called(name, s): return lambda it: (it["labels"]["alertname"], it["labels"].get("switch")) == (name, s)
def becomes(test, fires, what):
    if not until(lambda: heard(test) == [fires] * 2, PATIENCE, .3): wrong("no page" if fires else "no end", what, heard(test))
def stays(test, fires, what, seconds):
    if until(lambda: heard(test) != [fires] * 2, seconds, .3): wrong("ended early" if fires else "paged", what, heard(test))
def waive(k, length="1h"):
    return [cli("waive", "--kind", kind, "--match", json.dumps({"dst": f"10.{k}.0.0/16"}), "--reason", "test", "--for", length)["id"] for kind in ("black_hole", "loop")]
def spoil(k, how):
    a, b = PAIRS[k]
    if how == "filter": return report(b, [{"op": "set_filter", "id": "f", "priority": 9, "match": {"dst": P(k)}, "action": "discard"}])
    if how == "gone": put(a, P(k), None)
    return put(b, P(k), {"loop": ["x"], "null": "discard"}.get(how))
def mend(k):
    a, b = PAIRS[k]
    true[b][P(k)] = ["h"]; report(b, [{"op": "delete_filter", "id": "f"}, op(P(k), ["h"])]); put(a, P(k), ["x"])
def actor(k):
    r = random.Random(SEED * 1000 + k)
    while is_loading:
        how, waiver = r.choice(["loop", "null", "missing", "gone", "filter"]), r.choice(["none", "before", "after"])
        what = (k, how, waiver, round(time.time() - T0, 1))
        ids = waive(k) if waiver == "before" else []
        v = spoil(k, how)
        if how != "gone" and (v["result"], bool(v.get("expected"))) != ("unsafe", bool(ids)): wrong("verdict", what, v)
        if not ids:
            becomes(naming(k), True, what); stays(naming(k), True, what, r.random() * 6)
        if waiver == "after": ids = waive(k); becomes(naming(k), False, what)
        if ids:
            stays(naming(k), False, what, 1 + r.random() * 6)
            for it in ids: cli("waivers", "--withdraw", it)
            becomes(naming(k), True, what)
        mend(k); becomes(naming(k), False, what); stays(naming(k), False, what, r.random() * 2); count["alerts that came and went"] += 1
STANDING = {"loop": naming(0), "lost prefix": naming(1), "blind": called("HopcheckBlindSpot", "blind"), "unmodelled": called("HopcheckUnmodelled", "odd")}
def guard():
    while is_loading:
        for what, test in STANDING.items():
            if heard(test) != [True] * 2: wrong("a standing alert ended", what, heard(test)); time.sleep(5)
        if any(heard(naming(2))): wrong("a waived fault paged"); time.sleep(5)
        time.sleep(.2)

def whole():
    c.whole(120) or finish(True, f"the cluster didn't become whole: {c.run('status')[1]} {c.panics()}")
def nft(rules): subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
def fault():
    name = R.choice([c.leader() or "log1"] * 2 + [R.choice(c.all())])
    how = R.choice(["power"] * 3 * flag("power") + ["kill", "pause", "kill all"] * flag("faults") + ["cut"] * 2 * (not flag("power")))
    log(how, name)
    if how == "power":
        names = R.choice([c.all(), c.logs, [name]]); cut = [disks[n] for n in names if n in disks]
        for it in cut: it.order("keep " + R.choice(["none", "some"]))
        for it in cut: it.child.stdin.write("cut\n")
        for n in names: c.procs[n].kill()
        for n in names: (disks[n].off(c.procs[n]), disks[n].on()) if n in disks else c.procs[n].wait()
        c.start(*names)
    if how == "kill": c.kill(name); time.sleep(R.random() * 2); c.start(name)
    if how == "kill all": c.kill(); c.start()
    if how == "pause": c.procs[name].send_signal(signal.SIGSTOP); time.sleep(R.random() * 5); c.procs[name].send_signal(signal.SIGCONT)
    if how == "cut":
        p = c.port(name)
        nft(f"table inet t {{ chain o {{ type filter hook output priority 0; meta skgid {p} drop; tcp dport {p} drop; tcp sport {p} drop; }}; }}")
        time.sleep(R.random() * 6); nft("delete table inet t")
def replace():
    old, new = R.choice(c.logs + [c.leader()]), f"log{len(c.bins) - 4}"; log("replace", old, "by", new)
    c.logs = [n for n in c.logs if n != old] + [new]; c.write(); c.bins[new] = c.bins[old]; c.start(new)
    meanwhile = thread(lambda name: (time.sleep(R.random()), c.kill(name), c.start(name)), R.choice(c.logs))
    until(lambda: c.run("log", "members", "--config", "cluster.toml", seconds=60)[0] == 0, 90) or wrong("members", old, new)
    meanwhile.join(); c.stop(old); whole()
    return old, new
def roll(binary, what):
    order = R.sample(c.all(), len(c.all())); log(what, *order); whole()
    while order:
        if flag("members") and is_loading and R.random() < .3:
            old, new = replace(); order = [new if n == old else n for n in order]
        name = order.pop(0)
        c.stop(name); c.bins[name] = binary; c.start(name)
        if (flag("faults") or flag("power")) and is_loading and R.random() < .5: time.sleep(R.random()); fault()
        whole(); time.sleep(1 + R.random() * 2 * is_loading)
def history():
    last = c.cut()["position"]
    rows = c.json("watch", "--from", 0, "--until", last, seconds=120)
    return {(v["switch"], v["seq"]): v for v in rows if "result" in v}
def compare(acknowledged, recorded, where):
    brief = lambda v: v and (v["position"], v["result"], bool(v.get("expected")))
    differing = [(key, brief(v), brief(recorded.get(key))) for key, v in acknowledged.items() if brief(v) != brief(recorded.get(key))]
    if differing: wrong(len(differing), "acknowledged changes differ in", where, differing[:3])
def check_tables():
    for s in ALL:
        ops = [o for row in c.http("GET", f"/v1/tables?switch={s}")[1].splitlines() for o in json.loads(row).get("ops", []) if o["op"] == "set_route"]
        has = {o["dst"]: o["action"]["ports"] if isinstance(o["action"], dict) else o["action"] for o in ops}
        if has != true[s]: wrong("tables of", s, [(d, has.get(d), true[s].get(d)) for d in {*has, *true[s]} if has.get(d) != true[s].get(d)][:3])

start_am()
c.begin([{"switch": s, "ops": [op(d, a) for d, a in true[s].items()]} for s in ALL])
c.must("alerts", "--webhook", AM_URL, "--webhook", PLAIN_URL, "--after", "2s")
watch = spawn([OLD, "--json", "watch", "--from", "0"], "watch.err", stdout=open("watch.json", "w"), env=c.env())
ODD = {"op": "set_unmodelled", "id": "u", "why": "test", "match": {"dst": "192.168.0.0/24"}}
spoil(0, "loop"); spoil(1, "gone"); long_waivers = waive(2); spoil(2, "null"); report("odd", [ODD])
c.run("submit", "-", lines=[{"switch": "blind", "seq": 1, "ops": [{"op": "nonsense"}]}])
for test in STANDING.values(): until(lambda: all(heard(test)), PATIENCE) or scene(f"the first alerts didn't fire: {brief(listed())}")
for s in TIMED: thread(source, s)
time.sleep(1)
threads += [thread(installer), thread(guard)] + [thread(stream, s) for s in STREAMS] + [thread(deployer, n) for n in range(3)] + [thread(actor, k) for k in ACTORS[3:]]
time.sleep(3)
roll(BIN, "upgrade"); roll(OLD, "go back"); roll(BIN, "upgrade again")
before_backup = dict(verdicts)
c.bin = BIN
c.must("log", "backup", "--config", "cluster.toml", "backup", seconds=90)
log(c.must("log", "raise-format", "--config", "cluster.toml"))
if flag("faults") or flag("power"): fault(); whole()
until(lambda: c.status().get("format") == 2) or wrong("the format didn't rise")
for _ in range(3):
    time.sleep(4); name = c.leader(); c.stop(name); c.start(name); whole()
is_loading = False
for it in threads:
    it.join(3 * PATIENCE)
    if it.is_alive(): wrong("a client is stuck", c.run("status")[1])
until(lambda: all((s, n) in verdicts for s in TIMED + STREAMS for n in range(1, seqs[s] + 1)), PATIENCE) or wrong("changes have no verdict")
time.sleep(5)
compare(verdicts, history(), "the history"); check_tables()
rows = [json.loads(it) for it in open("watch.json") if it.endswith("\n")]
compare(verdicts, {(v["switch"], v["seq"]): v for v in rows if "result" in v}, "the watch")
notices = collections.defaultdict(list)
for it in rows: "result" in it or notices[it["switch"], it["seq"]].append(it)
for p, loops, a, b, at in swaps:
    own, later = [verdicts.get(key, {}) for key in (a, b)], notices[a] + notices[b]
    alarm = any(v.get("result") == "unsafe" for v in own) or any(it.get("late") for it in later)
    doubted = any(it.get("unchecked") or it.get("expired") for it in own + later)
    count[f"timed loop={loops} alarm={alarm} doubted={doubted}"] += 1
    if alarm != loops and (alarm or not doubted): wrong("phantom" if alarm else "missed loop", at, p, [(v.get("position"), v.get("result")) for v in own], str(later)[:300])
    if any(v.get("suspected") for v in own) and not later: wrong("a suspicion never ended", at, p)

if not flag("power"):
    log("return by a restore")
    spoil(3, "null"); becomes(naming(3), True, "after raise-format"); spoil(4, "gone"); becomes(naming(4), True, "after raise-format")
    has_sources = False
    c.stop(*c.logs)
    for name in c.logs: os.rename(name, name + ".old")
    c.must("log", "restore", "--config", "cluster.toml", "--name", c.logs[0], "backup"); c.start(*c.logs); whole()
    compare(before_backup, history(), "the restored history")
    for s in GATED: seqs[s] = 1_000_000
    for s in ALL: s == "blind" or report(s, [{"op": "clear"}] + [op(d, a) for d, a in true[s].items()] + [ODD] * (s == "odd"), resync=True)
    for it in c.json("waivers"): it.get("id") in long_waivers + [None] or cli("waivers", "--withdraw", it["id"])
    for s in TIMED: cli("switch", "retire", "--reason", "test", s)
    c.bin = OLD; roll(OLD, "go back")
    for test in [*STANDING.values(), naming(3), naming(4)]: stays(test, True, "after going back", .5)
    check_tables(); mend(3); mend(4)
for it in long_waivers: cli("waivers", "--withdraw", it)
becomes(naming(2), True, "the long waiver's end")
for k in range(3): mend(k)
report("odd", [{"op": "delete_unmodelled", "id": "u"}]); report("blind", [{"op": "clear"}, op("0.0.0.0/0", "deny")], resync=True, time_us=now_us())
until(lambda: listed() == [] and not plain, PATIENCE) or wrong("alerts are left", brief(listed()), brief(plain.values()))
told = {json.dumps(a["labels"], sort_keys=True): a for _, post in posts for a in post["alerts"]}
for labels, a in told.items():
    if a["status"] == "firing": wrong("the plain receiver got no end of", labels)
    if a["labels"].get("fault") and not any(P(k) in a["annotations"].get("destinations", "") for k in ACTORS): log("NOTE: another page", a["annotations"])
if c.panics(): wrong("panics", c.panics())
errors = collections.Counter(it[it.find('"message"'):][:140] for n in c.all() for it in open(n + ".out") if '"ERROR"' in it)
log(len(verdicts), "acknowledged;", dict(count), dict(errors))
finish(bool(bad), f"{len(bad)} things were wrong")
