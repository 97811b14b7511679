"""A BGP fabric with four agents and two gating controllers. Each round has a fresh prefix, a fault, and a safe order or a real loop."""
from lab import *
import random
sys.path.insert(0, os.environ["CLIENT"])
from hopcheck import Client
random.seed(int(os.environ.get("V", 1))); FPM = bool(os.environ.get("FPM"))
fabric(routes=False)
for r in ROUTERS: frr(r, {"bgpd": bgp(r)["bgpd"].replace("redistribute static" if r == "leaf1" else "#", "")}, fpm=FPM)
need(until(ping, 30), "no BGP")
VIA = {("leaf1","up1"):"10.2.11.1",("leaf1","up2"):"10.2.12.1",("spine1","dn1"):"10.2.11.2",("spine1","dn2"):"10.2.21.2",("spine2","dn1"):"10.2.12.2",("spine2","dn2"):"10.2.22.2"}
NOW = {}
def put(r, p, port):
    old = NOW.get((r, p)); NOW[r, p] = port
    if FPM: vty(r, "conf t", f"ip route {p} {VIA[r, port]} {next(DIST)}", *([f"no ip route {p} {VIA[r, old]}"] if old and old != port else []))
    else: sh(r, f"ip route replace {p} via {VIA[r, port]}")
import itertools; DIST = itertools.repeat(1)
P = [f"10.50.{i}.0/24" for i in range(90)]; G = [f"10.60.{i}.0/24" for i in range(0 if FPM else 2)]
vty("leaf2", "conf t", "ip route 10.48.0.0/12 10.1.2.10")
for r, port in (("spine2","dn2"),("spine1","dn2"),("leaf1","up1")):
    for p in P + G: NOW[r, p] = port
    if FPM: vty(r, "conf t", *(f"ip route {p} {VIA[r, port]}" for p in P + G))
    else: sh(r, "ip -batch -", input="".join(f"route add {p} via {VIA[r, port]}\n" for p in P + G))
for r in ROUTERS: sh(r, "nft add table inet f; nft 'add chain inet f c { type filter hook forward priority 0; }'")
time.sleep(3)
cluster("--gateways", "1", "--verifiers", "2", "--restart")
opts = lambda r: ("--fpm", "127.0.0.1:2620", "--fpm-vty", f"{DIR}/frr/{r}/zebra.vty") if FPM else ()
for r in ROUTERS: agent(r, *opts(r))
st = lambda: json.loads(hc("status", "--json").stdout or "{}")
need(until(lambda: not st().get("blind_spots"), 40), "blind"); time.sleep(5 if FPM else 1)
watch()
lock, stats, over = threading.Lock(), {}, False
EV, BAD = [], []
def ev(text): EV.append((time.time(), text))
def has_loop(p):
    at, seen = "leaf1", set()
    while at not in seen and at != "leaf2":
        seen.add(at); port = NOW[at, p]; at = ("spine" if port[:2] == "up" else "leaf") + port[-1]
    return at != "leaf2"
def controller(seed):
    c, rnd = Client(), random.Random(seed)
    while not over:
        p, (r, port) = rnd.choice(G), rnd.choice(list(VIA))
        def install(v):
            ev(f"clear {r} #{v.seq} @{v.position} {p} {port}")
            if NOW[r, p] == port and not os.environ.get("NOOPS"): return
            time.sleep(rnd.choice([0, 0, .05, .3]))
            if rnd.random() < .15: raise KeyError()
            with lock:
                t0 = time.time(); put(r, p, port); ev(f"installed {r} #{v.seq} @{v.position} {p} {port} (began {t0 % 1000:.3f})")
                if has_loop(p): print("REAL LOOP BY GATE", r, p, port, v.seq, v.position); BAD.append(v.position)
        t = time.time()
        try: v = c.deploy({"switch": r, "ops": [route(p, port)]}, install); k = v.result + str(v.reason or "")[:50]
        except KeyError: k = "failed"
        except Exception as e: k = repr(e)[:150]
        ev(f'done {r} {p} {port} {k}')
        stats[k] = stats.get(k, 0) + 1
        if time.time() - t > 20: print("slow deploy", k, time.time() - t)
        time.sleep(.05)
ts = [threading.Thread(target=controller, args=(i,), daemon=True) for i in range(3 if G else 0)]
for t in ts: t.start()
def pid(name):
    n = json.load(open("c/nodes.json")); n = n["nodes"] if isinstance(n, dict) else n
    return next(it["pid"] for it in n if it["name"] == name)
end = time.time() + int(os.environ.get("S", 200))
for i, p in enumerate(P):
    if time.time() > end: break
    faults = random.sample(["pause", "pause", "pause2", "kill", "leader", "pause-leader", "gateway", "nft", "bgp", "none", "wake-mid"] if not os.environ.get("F") else os.environ["F"].split(), 2)
    seen = len(verdicts("watch")); first = "leaf1" if i % 2 == 0 else "spine1"; stopped = []
    leader = st().get("leader"); ev(f"FAULTS {faults} on {first}")
    def halt(n): os.kill(n, signal.SIGSTOP); stopped.append(n)
    if {"pause", "pause2", "wake-mid"} & set(faults): halt(AGENTS[first].pid)
    if "pause2" in faults: halt(AGENTS["spine1" if first == "leaf1" else "leaf1"].pid)
    if "kill" in faults: AGENTS[first].kill(); AGENTS[first].wait()
    if "pause-leader" in faults: halt(pid(leader))
    if "leader" in faults: os.kill(pid(leader), 9)
    if "gateway" in faults: os.kill(pid("gateway1"), 9)
    if "nft" in faults: sh(first, f"nft flush chain inet f c; nft add rule inet f c ip daddr 192.0.2.{i} drop")
    if "bgp" in faults: vty("leaf2", "conf t", f"ip route 10.70.{i}.0/24 10.1.2.10")
    for n, (r, port) in enumerate([("leaf1", "up2"), ("spine1", "dn1")] if i % 2 == 0 else [("spine1", "dn1"), ("spine1", "dn2")]):
        put(r, p, port); time.sleep(.5 if FPM else random.choice([.03, .3]))
        if FPM: need(VIA[r, port] in sh(r, f"ip route show {p}") and "nexthop" not in sh(r, f"ip route show {p}"), "not installed")
        if "wake-mid" in faults and "kill" not in faults: os.kill(AGENTS[first].pid, signal.SIGCONT)
    for n in stopped:
        try: os.kill(n, signal.SIGCONT)
        except OSError: pass
    ev('RESUMED')
    if "kill" in faults: agent(first, *opts(first))
    time.sleep(1)
    ok = until(lambda: (s := st()).get("redundant") and not s.get("blind_spots"), 40); time.sleep(.5)
    ok2 = until(lambda: not (s := st()).get("suspicions") and not s.get("late_reports"), 8); time.sleep(1)
    lines = verdicts("watch")[seen:]
    own = [w for it in lines for w in it.get("violations", []) if not it.get("withdrawn")]
    loop = any(w["kind"] == "loop" and w["header"]["dst"].startswith(f"10.50.{i}.") for w in own)
    doubt = any(it.get("unchecked") or it.get("expired") or "unchecked" in (it.get("meta") or {}) for it in lines)
    res = ("PHANTOM" if loop else "ok") if i % 2 == 0 else "told" if loop else "doubted" if doubt else "MISSED"
    others = [it for it in lines if 'undoes' not in (it.get('meta') or {}) and not it.get("withdrawn") and any(not w["header"]["dst"].startswith(("10.50.", "10.70.")) for w in it.get("violations", []))]
    print(i, faults, res, "" if ok else "STUCK " + str(st().get("blind_spots")), "" if ok2 else "open", [r for r in ROUTERS if AGENTS[r].poll() is not None] or "")
    for it in others[:3]: print("   OTHER", brief({"result": "late", **it}), it.get("meta"), it["position"])
    if res.isupper(): print(*("    " + json.dumps(it)[:200] for it in lines[:30]), sep="\n")
    if BAD or others:
        with open(os.environ["OUT"] + f".{i}", "w") as f:
            print(BAD, *(f"{t % 1000:.3f} {x}" for t, x in EV[-150:]), sep="\n", file=f); print(hc("history", "--json", "--limit", "200").stdout, file=f)
        BAD.clear()
over = True
for t in ts: t.join(40)
time.sleep(3); print(stats, st().get("overdue"))
for r in ("leaf1", "spine1", "spine2"):
    rec = {op["dst"]: op["action"] for l in hc("show", r, "--json").stdout.splitlines() for op in json.loads(l).get("ops", []) if op["op"] == "set_route"}
    print(r, "differs:", [(p, rec.get(p), NOW[r, p]) for p in P + G if rec.get(p) != {"ports": [NOW[r, p]]}], log(r).count("ERROR"))
