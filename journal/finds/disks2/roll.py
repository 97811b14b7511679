"""roll.py BIN [NAME=VALUE]: NAT, tunnels, premises and timed changes through an upgrade, back, up again and raise-format. Verdicts are held against `check` and `check --from-scratch`."""
import os, sys
S = dict(seed=1, roll=1, seconds=25, premises=1, timed=1, nap=.02, tls=0, kill=0, gate=0.0)
S.update({k: type(S[k])(v) for k, v in (w.split("=") for w in sys.argv[2:])})
os.environ["RIG_SECONDS"] = "330"
from mixed import *
import random, threading, collections
r = random.Random(S["seed"]); L = ["l0", "l1", "l2", "l3"]; SP = ["s0", "s1"]; ALL = L + SP
net = {"vrfs": ["default", "blue"], "switches": [{"name": l, "edge_ports": ["h"]} for l in L] + [{"name": s, "transit": True} for s in SP], "links": [[l, s, s, l] for l in L for s in SP]}
N = 600; P = [(11 + i % 100, i // 100) for i in range(N)]; r.shuffle(P)
pre = lambda p: f"{p[0]}.0.{p[1]}.0/24"; host = lambda p: f"{p[0]}.0.{p[1]}.{r.randrange(1, 4)}"
def right(sw, p):
    home = L[sum(p) % 4]
    return {"ports": ["h"]} if sw == home else {"ports": [home]} if sw in SP else {"group": "up"}
R = lambda p, a, v="default": {"op": "set_route", "vrf": v, "dst": pre(p), "action": a}
def base_ops(sw):
    ops = [R(p, right(sw, p), v) for v in net["vrfs"] for p in P if "group" not in right(sw, p)]
    return ops + ([{"op": "set_group", "id": "up", "ports": SP}] + [{"op": "set_route", "vrf": v, "dst": "0.0.0.0/0", "action": {"group": "up"}} for v in net["vrfs"]]) * (sw in L)
base = [{"switch": s, "ops": base_ops(s)} for s in ALL]
c = Mixed(verifiers=3, gateways=2, tls=bool(S["tls"]), network=net, binary=OLD if S["roll"] else BIN, extra="shards = 5\n[log]\nsnapshot_after_kib = 256\nscrub_every_s = 1\n").begin(base)
if S["tls"]:
    c.must("certs", "--config", "cluster.toml", "--client", "pod", "--admin"); c.must("certs", "--config", "cluster.toml", "--revoke", "pod")
count = 0
def op(sw):
    pick = lambda: P[(count // 25 + r.randrange(6)) % N]; p, x = pick(), r.random(); v = r.choice(["default"] * 3 + ["blue"]); ports = L if sw in SP else SP + ["h"]
    rew = lambda: r.choice([{"set": {"dst": host(pick())}}] * 2 + [{"encap": {"dst": host(pick())}}, {"lookup": r.choice(net["vrfs"])}, "decap"])
    if x < .12: return R(p, rew(), v)
    if x < .15 and S["premises"]:
        q = pick(); a = right(sw, q).get("ports", SP)
        return {"op": "set_premise", "id": r.choice("pq"), "why": "w", "subject": host(p) + "/32", "dst": host(q) + "/32", "each": [a], "never": []}
    if x < .21: return {"op": "delete_premise", "id": r.choice("pq")}
    if x < .27: return {"op": "set_filter", "id": r.choice("abc"), "priority": r.randrange(3), "match": {"dst": pre(p), "vrf": v, **r.choice([{}, {"proto": 6}])}, "action": r.choice(["deny", "discard", {"ports": [r.choice(ports)]}, rew()])}
    if x < .33: return {"op": "delete_filter", "id": r.choice("abc")}
    if x < .34: return {"op": "set_group", "id": "up", "ports": r.choice([SP, SP, SP[:1], SP[1:]])}
    if x < .55: return R(p, r.choice(["discard", "deny", "deliver"] + [{"ports": r.sample(ports, r.choice([1, 2]))}] * 3), v)
    return R(p, right(sw, p), v)
seqs, sent, got, going, bad, drys = dict.fromkeys(ALL, 0), {}, {}, True, [], []
def post(path, lines):
    while True:
        code, body = c.http("POST", path, lines, gateway=random.choice(c.gateways), seconds=20)
        if code == 200: return [json.loads(x) for x in body.splitlines()]
        if code not in (None, 503): say(code, body)
        time.sleep(.03)
def load():
    global count
    while going:
        if r.random() < S["gate"]:
            lines = [{"switch": sw, "ops": [op(sw) for _ in range(r.choice([1, 1, 3]))]} for sw in r.choices(ALL, k=r.choice([1, 3, 8]))]; count += len(lines)
            for l, v in zip(lines, post(f"/v1/changes?if_safe=true&key=k{count}", lines)):
                if v.get("recorded"): seqs[l["switch"]] = v["seq"]; sent[l["switch"], v["seq"]] = {**l, "seq": v["seq"]}; got[l["switch"], v["seq"]] = v
                elif v.get("position"): drys.append(([l], [v]))
            continue
        lines, dry = [], r.random() < .1
        for _ in range(r.choice([1, 1, 2, 5, 20])):
            sw = r.choice(ALL); count += 1
            l = {"switch": sw, "ops": [op(sw) for _ in range(r.choice([1, 1, 1, 3]))]}
            if not dry:
                seqs[sw] += 1; l["seq"] = seqs[sw]; sent[sw, seqs[sw]] = l
                if r.random() < .004: l.update(resync=True, ops=[{"op": "clear"}] + base_ops(sw) + l["ops"])
                if S["timed"] and r.random() < .995: l["time_us"] = int(time.time() * 1e6) - r.choice([0] * 12 + [300000]); time.sleep(.003)
            lines.append(l)
        out = post("/v1/changes" + "?dry_run=true" * dry, lines)
        if dry: drys.append((lines, out)); continue
        for v in out: got[v["switch"], v["seq"]] = v
        time.sleep(S["nap"])
t = threading.Thread(target=load, daemon=True); t.start()
names = c.logs + c.verifiers + c.gateways
for binary in (BIN, OLD, BIN) * S["roll"]:
    for name in random.sample(names, len(names)):
        time.sleep(1); t0 = time.time()
        c.move(name, binary) or bad.append(("not whole", name, binary, c.status()))
        time.time() - t0 > 6 and say("slow", name, binary, time.time() - t0)
    say("all on", binary, len(got))
c.bin = BIN
if S["roll"]:
    say(c.run("log", "raise-format", "--config", "cluster.toml")); time.sleep(3)
    for name in ("log2", "verifier1", "gateway1"):
        c.stop(name); c.bins[name] = OLD; c.start(name); time.sleep(1.5); say("old", name, c.is_running(name), c.tail(name, 1)[:230]); c.move(name, BIN) or bad.append(("not whole after raise", name))
else:
    end = time.time() + S["seconds"]
    while time.time() < end:
        time.sleep(1.5); name = random.choice(c.verifiers * 2 + c.logs)
        if S["kill"] and random.random() < .5: c.kill(name); c.start(name); c.whole()
        elif S["kill"]: c.procs[name].send_signal(signal.SIGSTOP); time.sleep(random.random()); c.procs[name].send_signal(signal.SIGCONT)
going = False; t.join(25); t.is_alive() and bad.append("the load is stuck")
if S["tls"]: say("revoked:", [c.http("GET", "/v1/cut", credential="pod", gateway=g)[0] for g in c.gateways], open("log1/revoked.json").read())
order = sorted((v["position"], k) for k, v in got.items() if v.get("position")); open("base.jsonl", "w").write(text(base))
plain = [{k: v for k, v in sent[key].items() if k != "time_us"} for _, key in order]
gist = lambda v: (v["result"], v.get("reason"), sorted({x["kind"] for x in v.get("violations", [])}))
say(collections.Counter(str(gist(v)[:2]) for v in got.values())); panics = c.panics(); c.stop()
for flags in ([], ["--from-scratch"]):
    out = [v for v in c.json("check", *flags, "--network", "network.json", "--base", "base.jsonl", "-", lines=plain, seconds=40) if "result" in v]; n = 0
    for v in out:
        g = got[v["switch"], v["seq"]]
        if g["result"] == "unknown" and g.get("suspected") and (flags or v["result"] != "safe") or flags and g.get("reason") == "unmodelled": continue
        n += 1
        if g.get('suspected') and g['result'] == v['result'] and set(gist(g)[2]) <= set(gist(v)[2]): continue
        if flags and S["premises"] and g["result"] == v["result"] and set(gist(g)[2]) <= set(gist(v)[2]): continue
        if gist(g) != gist(v): bad.append((flags, g["position"], gist(g), gist(v), list(g), str(sent[v["switch"], v["seq"]])[:300]))
    say(flags, "compared", n, "of", len(plain))
n = 0
for lines, out in random.sample(drys, min(12, len(drys))):
    at = out[0].get("position")
    if not at: continue
    head = [l for (p, _), l in zip(order, plain) if p <= at]; q = collections.Counter(l["switch"] for l in head)
    for l in lines: q[l["switch"]] += 1; head.append({**l, "seq": q[l["switch"]]})
    want = [v for v in c.json("check", "--network", "network.json", "--base", "base.jsonl", "-", lines=head) if "result" in v][-len(lines):]; n += len(want)
    if list(map(gist, want)) != list(map(gist, out)): bad.append(("dry", at, [(gist(a), gist(b), l) for a, b, l in zip(out, want, lines) if gist(a) != gist(b)]))
say("dry lines", n)
for name in names: bad += [(name, l[:250]) for l in open(name + ".out") if "damaged" in l][:2]
for b in bad[:8]: say(b)
finish(bool(bad or panics), f"{S} {len(bad)} wrong, panics {panics}")
