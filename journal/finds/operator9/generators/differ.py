"""differ.py SEED MODE...: plays random histories on 24 separate fabrics, once for each MODE (a release for each round: O, N, L, V; R restores and resyncs on N),
and prints those whose last alerts differ from what the first two modes agree on."""
import random, re, threading, collections
from fabrics import *
isolate(); threading.excepthook = lambda a: print("ERROR", repr(a.exc_value)[:200])
N, O = os.environ["N"], os.environ["O"]; seed, modes = int(sys.argv[1]), sys.argv[2:]; K = 24; ROUNDS = len(modes[0])
net = {"switches": [], "links": []}; tables = {}; plans = {}; feats = {}
for k in range(1, K + 1):
    r = random.Random(seed * 100 + k); A, B, S, U = (f"{x}_{k}" for x in ("a", "b", "s", "u")); P = f"10.{k}.1.0/24"; V = f"10.{k}.9.7/32"; W = f"10.{k}.0.0/16"
    net["switches"] += [{"name": A, "edge_ports": ["h1", "h2"]}, {"name": B, "edge_ports": ["h1"]}, {"name": S, "transit": True}, {"name": U, "transit": True}]
    net["links"] += [[A, "s", S, "a"], [A, "u", U, "a"], [B, "s", S, "b"], [B, "u", U, "b"]]
    good = {A: ["h1"], B: ["s", "u"], S: ["a"], U: ["a"]}
    t = {s: [route(P, a)] + [route(f"10.{j}.0.0/16", "deny") for j in range(1, K + 1) if j != k] for s, a in good.items()}
    F = {"denyhost": (A, [acl("dh", {"dst": f"10.{k}.1.9"})]), "denyssh": (A, [acl("ds", {"dst": P, "dport": 22})]), "denyhalf": (A, [route(f"10.{k}.1.128/25", "deny")]),
         "rtbh": (A, [acl("rt", {"dst": P, "src": "198.51.100.0/24"}, "discard")]), "onlyweb": (A, [acl("w", {"dst": P, "dport": 443}, "permit", 3), acl("rest", {"dst": P}, "deny", 2)]),
         "pbr": (B, [acl("pbr", {"dst": P, "proto": 17}, {"ports": ["s"]}, 1)]), "outdeny": (A, [acl("od", {"dst": f"10.{k}.1.64/26"}, stage="out")]), "nullhost": (A, [route(f"10.{k}.1.5/32", "discard")]),
         "denyudp": (A, [acl("du", {"dst": P, "proto": 17}, stage="out")])}
    feats[k] = r.sample(sorted(F), r.choice([0, 1, 1, 2]))
    for f in feats[k]: t[F[f][0]] += F[f][1]
    tables.update(t); rm = lambda i: {"op": "delete_filter", "id": i}
    X = {"null": ([(S, route(P, "discard"))], [(S, route(P, ["a"]))]), "miss": ([(U, unroute(P))], [(U, route(P, ["a"]))]), "loop": ([(S, route(P, ["b"]))], [(S, route(P, ["a"]))]),
         "edge": ([(A, port("h1", False))], [(A, port("h1", True))]), "drain": ([(A, acl("x", {"dst": P}, "discard", 50))], [(A, rm("x"))]), "link": ([(S, port("a", False))], [(S, port("a", True))]),
         "gone": ([(s, unroute(P)) for s in (B, S, U, A)], [(s, route(P, good[s])) for s in (A, S, U, B)]), "fence": ([(A, acl("y", {"dst": P}, "deny", 60))], [(A, rm("y"))]),
         "webdrop": ([(A, acl("z", {"dst": P, "dport": 443}, "discard", 55))], [(A, rm("z"))]), "retire": ([(A, route(P, "deny"))], [(A, route(P, ["h1"]))])}
    on, plan = [], []
    for i in range(ROUNDS):
        if on and r.random() < .55: x = on.pop(r.randrange(len(on))); plan.append(("-" + x, X[x][1], None))
        elif i and r.random() < .2: plan.append(("idle", [], None))
        else:
            x = r.choice([x for x in X if x not in on]); on.append(x); e = r.random() < .3
            plan.append(("+" + x + "!" * e, X[x][0], expect(W) + expect(W, "loop") + expect(W, "inconsistent") if e else None))
    plans[k] = plan
def pick(name, m): return N if m in "NR" or m == "L" and name.startswith("log") or m == "V" and not name.startswith("log") else O
class C(Cluster):
    def start(self, name): self.spawn(name, [pick(name, self.m), "node", "--config", "cluster.toml", "--name", name])
    def halt(self, name): p = self.processes.pop(name); p.terminate(); p.wait()
def calm(c, t): wait(lambda: c.run("faults").returncode != 2, 60); time.sleep(t); c.run("faults"); time.sleep(.5)
out = {}
def play(i, mode):
    c = C(N, net, tables, after="1s", first_port=7000 + 20 * i, logs=3 if "R" in mode else 1); c.m = "N" if "R" in mode and "O" not in mode else "O"; out[mode] = seen = []
    with c:
        calm(c, 2); c.run("log", "backup", "--config", "cluster.toml", "b"); hist = {s: list(t) for s, t in tables.items()}
        for n, m in enumerate(mode):
            old, c.m = c.m, m
            for name in [x for x in c.processes if x != "manager" and pick(x, old) != pick(x, m)]: c.halt(name); c.start(name)
            if m == "R":
                for x in (1, 2, 3): c.halt(f"log{x}")
                shutil.rmtree(c.dir + "/log1"); need(c.run("log", "restore", "--config", "cluster.toml", "--name", "log1", "b").returncode == 0, "restore")
                for x in (1, 2, 3): c.start(f"log{x}")
                calm(c, 1); order = random.Random(seed).sample(sorted(hist), len(hist))
                for part in range(3): c.run("submit", "-", text="".join(c.line(s, {"op": "clear"}, *hist[s], resync=True) for s in order[part::3])); time.sleep(1.5)
                calm(c, 3)
            if old != m: calm(c, 1)
            for j in range(4):
                ls = [(*plans[k][n][1][j], plans[k][n][2]) for k in plans if j < len(plans[k][n][1])]
                for s, o, _ in ls: hist[s].append(o)
                c.run("submit", "-", text="".join(c.line(s, o, **({"expect": e} if e else {})) for s, o, e in ls))
            calm(c, 3)
            if m != "R" and "R" not in mode[:n] and n + 1 == seed % 3: shutil.rmtree(c.dir + "/b"); c.run("log", "backup", "--config", "cluster.toml", "b")
        calm(c, 6); by = collections.defaultdict(list)
        for a in brief(c.alerts()):
            for k in set(re.findall(r"10\.(\d+)\.", a[3] or "")): by[int(k)].append(a[1:])
        seen.append(by)
ts = [threading.Thread(target=play, args=x) for x in enumerate(modes)]; [t.start() for t in ts]; [t.join() for t in ts]
level = lambda v: "critical" if any(a[0] == "critical" for a in v) else "warning" if v else "none"
for k in plans:
    ls = {m: level(out[m][0][k]) for m in modes if out[m]}
    for m in modes[2:]:
        if m in ls and ls[m] not in (ls.get(modes[0]), ls.get(modes[1])): print(seed, k, feats[k], [p[0] for p in plans[k]], m, ls[modes[0]], ls[modes[1]], "->", out[m][0][k], flush=True)
print("done", seed)
