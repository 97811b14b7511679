"""script BINARY SEED SHARDS: random imports with shut links (some on VLANs). Dry runs, plans and gated openings, against `check` offline; the tables must stay as recorded."""
from lab import *
import random
sh(None, "ip link set lo up"); R = random.Random(int(sys.argv[2])); n = 5; ifs = {r: [f"lan: <UP,LOWER_UP>\n inet 10.1.{r}.1/24"] for r in range(n)}; routes = {r: [f"10.1.{r}.0/24 dev lan"] for r in range(n)}; hops = {r: [] for r in range(n)}; shut = []; live = {r: ["lan"] for r in range(n)}
for a in range(n):
    for b in range(a):
        down, vlan = R.random() < .4, R.random() < .3; net = f"10.2.{a}{b}"
        for r, o, fl in ((a, b, "BROADCAST" if down else "UP,LOWER_UP"), (b, a, "NO-CARRIER,UP" if down else "UP,LOWER_UP")):
            p = f"e{o}"
            if vlan: ifs[r].append(f"{p}: <{'UP,LOWER_UP' if r == a else fl}>"); ifs[r].append(f"{p}.5@{p}: <{fl}>\n vlan protocol 802.1Q id 5\n inet {net}.{r+1}/24"); p += ".5"
            else: ifs[r].append(f"{p}: <{fl}>\n inet {net}.{r+1}/24")
            if fl == "BROADCAST": shut.append((r, p)); continue
            routes[r].append(f"{net}.0/24 dev {p}" + " linkdown" * down); hops[r].append(f"via {net}.{o+1} dev {p}" + " linkdown" * down); down or live[r].append(p)
dsts = [f"{k}.0.0.0/8" for k in (20, 90, 150, 200)][:R.randint(1, 4)]
for r in range(n):
    for d in dsts: routes[r].append(f"{d} " + R.choice(hops[r] + [f"via 10.1.{r}.9 dev lan"] * 2))
    os.makedirs(f"d/r{r}"); open(f"d/r{r}/interfaces.txt", "w").write("\n".join(f"{i+1}: {x}" for i, x in enumerate(ifs[r]))); open(f"d/r{r}/routes.txt", "w").write("\n".join(routes[r])); open(f"d/r{r}/iptables-legacy.txt", "w").write("*filter\n:FORWARD ACCEPT [0:0]\nCOMMIT")
need((r := hc("import", "linux", "d", "--out", "m")).returncode == 0, r.stderr); need(shut, "none shut")
open("c.toml", "w").write(f'cluster = "x"\nnetwork = "m/network.json"\nshards = {sys.argv[3]}\nreplicas = 1\nnodes = [{{name="l",role="log",address="127.0.0.1:11801",data_dir="l"}},{{name="v",role="verifier",address="127.0.0.1:11802",threads=2}},{{name="g",role="gateway",address="127.0.0.1:11800"}}]')
for x in "lvg": start(None, [H, "node", "--config", "c.toml", "--name", x], x)
need(until(lambda: hc("load", "m/base.jsonl").returncode == 0, 20), "load")
open("now.jsonl", "w").write(open("m/base.jsonl").read()); F = ["--network", "m/network.json", "--base", "now.jsonl"]
def some():
    if R.random() < .6: r, p = R.choice(shut); return {"switch": f"r{r}", "ops": [{"op": "set_port", "port": p, "up": R.random() < .85}]}
    r = R.randrange(n); return {"switch": f"r{r}", "ops": [route(R.choice(dsts), R.choice(live[r]))]}
J = lambda r: [json.loads(x) for x in r.stdout.splitlines()]; res = lambda r: [(v["result"], v.get("reason")) for v in J(r) if "result" in v]; bad = far = 0
def audit(*a): return sorted(json.dumps(v.get("kind") or v.get("witness", {}).get("kind")) for v in J(hc("audit", "--json", *a)) if "kind" in v or "witness" in v)
for i in range(25):
    ls = [some() for _ in range(R.randint(1, 3))]; t = "".join(json.dumps(x) + "\n" for x in ls); seqs = {}
    for x in ls: x["seq"] = seqs[x["switch"]] = seqs.get(x["switch"], 0) + 1
    t2 = "".join(json.dumps(x) + "\n" for x in ls); off = hc("check", "--json", *F, "-", input=t2); dry = hc("submit", "--dry-run", "--json", "-", input=t); far += "carrier and" in dry.stdout
    p1, p2 = hc("plan", "-", input=t), subprocess.run([H, "plan", *F, "-"], input=t, text=True, capture_output=True, env={})
    if res(off) != res(dry) or p1.returncode != p2.returncode: bad += 1; print("DIFFER", t, res(off), res(dry), off.stderr[:200], dry.stderr[:200], p1.returncode, p2.returncode)
    if R.random() < .3:
        g = hc("submit", "--if-safe", "--json", "-", input=t.splitlines()[0])
        if res(g) != res(off)[:1]: bad += 1; print("GATE", t, res(g), res(off))
        if g.returncode == 0:
            v = J(g)[0]
            if R.random() < .5: u = hc("undo", v["switch"], str(v["seq"])); u.returncode and print("undo", u.stdout[:300])
            need(hc("export", "--out", "x").returncode == 0, "export"); shutil.copy("x/base.jsonl", "now.jsonl")
    for d in dsts:
        a = ["trace", "--json", "--from", f"r{R.randrange(n)}", "--dst", d[:-2]]; e = lambda r: [[h["switch"] for h in p["hops"]] + [p["end"]] for p in J(r)[0]["paths"]]
        if e(hc(*a)) != e(subprocess.run([H, *a, *F], text=True, capture_output=True, env={})): bad += 1; print("TRACE", a)
print("seed", sys.argv[2], "far", far, "bad", bad, "panics", sum(log(x).count("panicked") for x in "lvg")); finish(not bad)
