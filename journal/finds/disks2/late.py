"""late.py BIN [NAME=VALUE]: episodes on fresh prefixes, in which one switch reports its rewrites late. Findings are held against the from-scratch checker in true order."""
import os, sys
S = dict(seed=1, roll=0, shards=5, seconds=25, premises=1, timed=1, nap=.02, tls=0, kill=0, gate=0.0)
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
c = Mixed(verifiers=3, gateways=2, tls=bool(S["tls"]), network=net, binary=OLD if S["roll"] else BIN, extra=f"shards = {S['shards']}\n[log]\nsnapshot_after_kib = 256\nscrub_every_s = 1\n").begin(base)
if S["tls"]:
    c.must("certs", "--config", "cluster.toml", "--client", "pod", "--admin"); c.must("certs", "--config", "cluster.toml", "--revoke", "pod")

for n in c.logs + c.verifiers + c.gateways: n[0] in os.environ.get("NEW", "") and c.move(n, BIN)
seqs, true, ep, got = dict.fromkeys(ALL, 0), [], {}, []
now = lambda: int(time.time() * 1e6)
def post(path, lines):
    code, body = c.http("POST", "/v1/" + path, lines); code == 200 or scene(body)
    return [json.loads(x) for x in body.splitlines()]
prog = lambda sws: post("progress", [{"switch": s, "time_us": now(), "seq": seqs[s]} for s in sws])
w = spawn([BIN, "watch", "--json", "--from", "0"], "watch.err", stdout=open("watch.jsonl", "w"), env=c.env())
def send(lines, sws):
    t = threading.Thread(target=lambda: got.extend(post("changes", lines))); lines and t.start()
    while t.is_alive(): prog(sws); time.sleep(.01)
prog(ALL); end = time.time() + S["seconds"]; e = 0
while time.time() < end and e < N // 3:
    ps = P[3 * e:3 * e + 3]; late = r.choice(ALL); others = [s for s in ALL if s != late]; plan = []
    rew = lambda: r.choice([{"set": {"dst": host(r.choice(ps))}}] * 3 + [{"encap": {"dst": host(r.choice(ps))}}])
    for i in range(r.choice([1, 2, 3])):
        sw, p = r.choice(others), r.choice(ps[1:2] * 2 + ps[2:]); ports = L if sw in SP else SP
        a = r.choice([rew(), rew(), "deny", "discard", {"ports": [r.choice(ports)]}]); t1, t2 = r.random() * .6, .6 + r.random() * .4
        if r.random() < .4: do, undo = [{"op": "set_filter", "id": f"f{i}", "priority": 1, "match": {"dst": pre(p), "vrf": "default"}, "action": a}], [{"op": "delete_filter", "id": f"f{i}"}]
        else: do, undo = [R(p, a)], [R(p, right(sw, p))]
        if r.random() < .05: undo = [{"op": "clear"}] + base_ops(sw)
        plan += [(t1, sw, do), (t2, sw, undo)]
    t1 = r.random() * 1.1
    plan += [(t1, late, [R(ps[0], {r.choice(["set", "set", "encap"]): {"dst": host(ps[1])}})]), (t1 + r.random(), late, [R(ps[0], right(late, ps[0]))])]
    lines = []; prog(ALL); time.sleep(.012)
    for _, sw, ops in sorted(plan):
        seqs[sw] += 1; lines.append({"switch": sw, "seq": seqs[sw], "ops": ops, "time_us": now()}); ep[sw, seqs[sw]] = e; time.sleep(.012)
    true += lines; send([l for l in lines if l["switch"] != late], others)
    if S["kill"] and r.random() < .1: v = r.choice(c.verifiers); c.kill(v); c.start(v)
    send([l for l in lines if l["switch"] == late], ALL); e += 1
for _ in range(150): prog(ALL); time.sleep(.02)
say({k: c.status().get(k) for k in ("suspicions", "late_reports", "unchecked")}); panics = c.panics(); c.stop()
open("base.jsonl", "w").write(text(base))
F = lambda vs: {(v["switch"], v["seq"], x["kind"]) for v in vs for x in v.get("violations", [])}
want = F(c.json("check", "--from-scratch", "--network", "network.json", "--base", "base.jsonl", "-", lines=true, seconds=60))
seen = [json.loads(l) for l in open("watch.jsonl")]; say(collections.Counter(tuple(v) for v in seen))
have = F(v for v in seen if "switch" in v and not v.get("withdrawn"))
say(e, "episodes", len(want), "true findings", len(have - F(got)), "only late; missed", sorted(want - have), "phantoms", sorted(have - want))
for sw, seq, _ in sorted(want ^ have)[:2]:
    for l in true:
        if ep[l["switch"], l["seq"]] == ep[sw, seq]: say(str(l)[:250], [(v.get("position"), v.get("result"), v.get("reason"), [k for k in v if v[k] is True], [(x["kind"], x["header"]["dst"]) for x in v.get("violations", [])]) for v in seen if (v.get("switch"), v.get("seq")) == (l["switch"], l["seq"])])
    say()
finish(bool(want ^ have or panics), str(panics))
