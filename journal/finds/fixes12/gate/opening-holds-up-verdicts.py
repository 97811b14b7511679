"""script BINARY [--control] [--nat]. Three routers in a row, with 300,000 routes. Two engineers' dry runs open r1's q, whose far end has no carrier (or with --nat adds an `out` deny by source behind NAT).
Meanwhile an unrelated switch's plain changes are timed. The control's dry run is the same, with the far end dumped as up (or with no NAT)."""
from lab import *
import http.client
sh(None, "ip link set lo up"); NAT = "--nat" in sys.argv; M = int(os.environ.get("ROUTES", 300000)); nets = [f"{20 + i // 60000}.{i // 250 % 240}.{i % 250}.0/24" for i in range(M)]; UP = "UP,LOWER_UP"
def router(name, ifs, routes, rules="*filter\n:FORWARD ACCEPT [0:0]\nCOMMIT"):
    os.makedirs(f"d/{name}")
    for f, t in (("interfaces", "\n".join(f"{i+1}: {p}: <{fl}>\n inet {a}/24" for i, (p, fl, a) in enumerate(ifs))), ("routes", "\n".join([f"{a.rsplit('.', 1)[0]}.0/24 dev {p}" for p, fl, a in ifs if "UP" in fl] + routes)), ("iptables-legacy", rules)): open(f"d/{name}/{f}.txt", "w").write(t)
far = UP if NAT or CONTROL else "NO-CARRIER,UP"
router("r1", [("lan", UP, "10.1.1.1"), ("q", UP if NAT else "BROADCAST", "10.2.2.1")], [f"{d} via 10.1.1.9 dev lan" for d in nets],
       *["*nat\n:POSTROUTING ACCEPT [0:0]\n-A POSTROUTING -s 10.1.3.0/24 -o lan -j MASQUERADE\nCOMMIT"] * (NAT and not CONTROL))
router("r2", [("p", UP, "10.2.1.2"), ("q", far, "10.2.2.2")], [f"{d} via 10.2.2.1 dev q" + " linkdown" * (far != UP) for d in nets])
router("r3", [("lan", UP, "10.1.3.1"), ("p", UP, "10.2.1.3")], [f"{d} via 10.2.1.2 dev p" for d in nets])
router("r4", [("lan", UP, "10.1.4.1")], [])
need((r := hc("import", "linux", "d", "--out", "m")).returncode == 0, r.stderr)
start(None, [H, "up", "--dir", "c", "--network", "m/network.json", "--port", "11800", "--gateways", "1", "--verifiers", "1", "--replicas", "1"], "up")
need(until(lambda: "ready" in open("up.out").read(), 40), "up"); need(hc("load", "m/base.jsonl").returncode == 0, "load"); time.sleep(5); waits, stop = [], []
def plain():
    c = http.client.HTTPConnection("127.0.0.1", 11800)
    while not stop:
        i = len(waits) + 1; t = time.time(); c.request("POST", "/v1/changes", json.dumps({"switch": "r4", "seq": i, "ops": [route(f"21.7.{i % 250}.{i // 250 % 250}/32", "lan")]})); said = c.getresponse().read(); (i == 1 or b"\"safe" not in said and i % 100 == 0) and print(said); waits.append(time.time() - t); time.sleep(.005)
t = threading.Thread(target=plain); t.start(); time.sleep(2); worst = []
op = {"op": "set_filter", "id": "f", "stage": "out", "priority": 9, "ports": ["lan"], "match": {"src": "10.1.3.0/24", "proto": 6}, "action": "deny"} if NAT else {"op": "set_port", "port": "q", "up": True}
print("idle", round(max(waits[20:]), 3))
for _ in range(3):
    a, t0 = len(waits), time.time(); other = threading.Thread(target=lambda: [gate("r1", op, flag="--dry-run") for _ in range(2)]); other.start(); time.sleep(.1); v = gate("r1", op, flag="--dry-run"); other.join(); took = time.time() - t0; time.sleep(1); worst.append(max(waits[a:])); print(brief(v), f"took {took:.2f} s; the longest other wait {worst[-1]:.3f} s")
stop.append(1); t.join(); print(len(waits), hc("status").stdout[-2500:]); finish(min(worst) < .3)
