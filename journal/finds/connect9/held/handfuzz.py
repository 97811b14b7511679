"""Random Linux routers, changes by hand that are really installed, and real packets against `trace` on the base plus those changes."""
from routers import *
from routers import _socket, _sum
import random, itertools
RS = ["r1", "r2", "r3"]
def t(ns, c): return subprocess.run(["nsenter", f"--net=/run/netns/{ns}", "bash", "-ec", c], capture_output=True, text=True).returncode == 0
def shoot(packets):
    ears = {_socket(h, socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(3)): h for h in HOSTS + ROUTERS}
    for e in ears: e.setsockopt(1, 33, 1 << 24)
    toks, seen = [], {}
    for ns, src, dst, proto, dport, sport in packets:
        family = socket.AF_INET6 if ":" in dst else socket.AF_INET
        s, d, token = socket.inet_pton(family, src), socket.inet_pton(family, dst), os.urandom(12); toks.append(token); seen[token] = []
        body, at = (struct.pack("!HHIIBBHHH", sport, dport, 1, 0, 0x50, 2, 9999, 0, 0) + token, 16) if proto == 6 else (struct.pack("!HHHH", sport, dport, 20, 0) + token, 6)
        body = body[:at] + _sum(s + d + struct.pack("!HH", proto, len(body)) + body) + body[at + 2:]
        head = struct.pack("!IHBB", 6 << 28, len(body), proto, 30) if ":" in dst else struct.pack("!BBHHHBBH", 0x45, 0, 20 + len(body), 1, 0, 30, proto, 0)
        try: OUT[ns, family].sendto(head + s + d + body, (dst, 0))
        except OSError: pass
    end = time.time() + .5
    while (r := select.select(list(ears), [], [], max(0, end - time.time()))[0]):
        for ear in r:
            p, where = ear.recvfrom(2000)
            if p[-12:] in seen and where[2] == socket.PACKET_HOST and p[6 if p[0] >> 4 == 6 else 9] in (6, 17): seen[p[-12:]].append(ears[ear])
    threading.Thread(target=lambda: [ear.close() for ear in ears]).start()
    return ["loop" if len(seen[k]) > 20 else next((h for h in seen[k] if h in HOSTS), "lost") for k in toks], [seen[k][:7] for k in toks]
def said(base, p):
    ns, src, dst, proto, dport, sport = p
    r = hc("trace", "--network", "model/network.json", "--base", base, "--from", "r" + ns[1], "--port", "lan", "--src", src, "--dst", dst, "--proto", str(proto), "--sport", str(sport), "--dport", str(dport), "--json")
    a = json.loads(r.stdout)
    if a.get("unmodelled"): return None
    return {"loop" if "loop" in it["end"] else "h" + it["hops"][-1]["switch"][1] if it["end"] == "delivered" and it["hops"][-1]["out"] == "lan" else "lost" for it in a["paths"]}
lo, hi = map(int, os.environ["SEEDS"].split()); firm = total = 0
for seed in range(lo, hi):
    R = random.Random(seed); machines("r1 r2 r3", "h1 h2 h3"); LOG = []
    def do(r, c):
        if ok := t(r, c): LOG.append(f"{r}: {c}")
        return ok
    VIA = {}
    for n in (1, 2, 3):
        host(f"h{n}", f"10.{n}.0.10/24 fd0{n}::10/64", f"r{n}", "lan", f"10.{n}.0.1/24 fd0{n}::1/64")
        sh(f"h{n}", f"ip addr add 10.{n}.0.200/24 dev nic; ip addr add fd0{n}::200/64 dev nic")
        sh(f"r{n}", f"ip addr add 10.255.0.{n}/32 dev lo; nft add table inet f; nft 'add chain inet f top {{ type filter hook prerouting priority -400; }}; add chain inet f otop {{ type filter hook postrouting priority -400; }}; add chain inet f c {{ type filter hook forward priority 0; }};"
           "add chain inet f pre { type filter hook prerouting priority -150; }; add chain inet f post { type filter hook postrouting priority 200; }; add chain inet f dn { type nat hook prerouting priority -100; }; add chain inet f sn { type nat hook postrouting priority 100; }'")
    links = []
    for a, b in ((1, 2), (1, 3), (2, 3)):
        kind = R.choice(["plain"] * 3 + ["unnumbered", "ll", "bridge", "lanaddr"]); LOG.append(f"link {a}{b} {kind}")
        ad = lambda x: f"fe80::{x}/64 " + (f"10.9.{a}{b}.{x}/24 fd09:{a}{b}::{x}/64" if kind in ("plain", "bridge") else "")
        if kind == "bridge":
            cable(f"r{a}", f"m{b}", "", f"r{b}", f"to{a}", ad(b)); sh(f"r{a}", f"ip link add to{b} type bridge mcast_snooping 0; ip link set m{b} master to{b}; ip link set to{b} up; " + "".join(f"ip addr add {x} dev to{b};" for x in ad(a).split()))
        else: cable(f"r{a}", f"to{b}", ad(a), f"r{b}", f"to{a}", ad(b))
        links.append([f"r{a}", f"to{b}", f"r{b}", f"to{a}"])
        for x, y in ((a, b), (b, a)):
            VIA[x, f"to{y}", 4] = {"unnumbered": f"via 10.255.0.{y} dev to{y} onlink", "lanaddr": f"via 10.{y}.0.1 dev to{y} onlink", "ll": f"via inet6 fe80::{y} dev to{y}"}.get(kind, f"via 10.9.{a}{b}.{y} dev to{y}")
            VIA[x, f"to{y}", 6] = f"via fd09:{a}{b}::{y} dev to{y}" if kind in ("plain", "bridge") else f"via fe80::{y} dev to{y}"
    time.sleep(.3)
    rack = lambda n, f: f"10.{n}.0.0/24" if f == 4 else f"fd0{n}::/64"
    addr = lambda n, f, k=10: f"10.{n}.0.{k}" if f == 4 else f"fd0{n}::{k}"
    def prefix(f):
        n = R.randint(1, 3)
        return R.choice([rack(n, f)] * 4 + ([f"10.{n}.0.0/25", f"10.{n}.0.10/32", "10.0.0.0/8", "0.0.0.0/0", f"10.255.0.{n}/32", f"10.9.{R.choice([12,13,23])}.0/24", "10.7.0.0/24"] if f == 4 else [f"fd0{n}::/120", f"fd0{n}::10/128", "fd00::/8", "::/0", f"fd09:{R.choice([12,13,23])}::/64", "fd07::/64"]))
    for n in (1, 2, 3):
        r, ups = f"r{n}", [f"to{m}" for m in (1, 2, 3) if m != n]; ports = ups + ["lan"]
        for f in (4, 6):
            for m in {1, 2, 3} - {n}: sh(r, f"ip -{f} route add {rack(m, f)} {VIA[n, f'to{m}', f]} metric 20")
        for _ in range(R.choice([1, 2, 3, 5, 7])):
            f = R.choice([4, 4, 6]); ip = "ip" if f == 4 else "ip6"; u, m, p = R.choice(ups), R.randint(1, 3), R.choice(ports); vip = addr(7, f)
            do(r, R.choice([f"sysctl -qw net.ipv4.conf.{R.choice(ports+['all'])}.rp_filter={R.choice('12')}", f"sysctl -qw net.ipv{f}.conf.all.ignore_routes_with_linkdown=1",
                f"sysctl -qw net.ipv4.conf.{R.choice(ports+['all'])}.{R.choice(['arp_filter=1','arp_ignore=1','arp_announce=2','forwarding=0','proxy_arp=1'])}", "sysctl -qw net.ipv6.conf.all.keep_addr_on_down=1",
                f"ip -{f} route add {prefix(f)} {VIA[n,u,f]} metric {R.choice([10,30,2000])}", f"ip -{f} route add {prefix(f)} {VIA[n,u,f]} metric 30", f"ip -{f} route add {R.choice(['blackhole','prohibit','throw'])} {prefix(f)} metric 40",
                f"ip -{f} route replace {prefix(f)} metric 20 nexthop {VIA[n,ups[0],f]} nexthop {VIA[n,ups[1],f]}",
                f"ip -{f} route add {prefix(f)} {VIA[n,u,f]} table 100; ip -{f} rule add {R.choice(['from '+rack(m,f),'iif '+p,'ipproto tcp','to '+rack(m,f),'not iif '+p,'fwmark 1'])} table 100 pref {R.choice([100,40000])}",
                f"ip -{f} rule add table main suppress_prefixlength {R.choice([0,8,24])} pref 50", f"nft add rule inet f pre {ip} saddr {rack(m,f)} meta mark set 1",
                f"nft add rule inet f c {R.choice(['','iifname '+R.choice(ports)])} oifname {p} {R.choice(['','tcp dport 80',ip+' daddr '+rack(m,f)])} {R.choice(['drop','accept'])}",
                f"nft add rule inet f post oifname {p} {ip} saddr {rack(m,f)} drop", f"nft add rule inet f c {ip} daddr {rack(m,f)} udp dport 53 drop",
                f"nft add rule inet f dn {R.choice(['','iifname lan'])} {ip} daddr {vip} dnat {ip} to {addr(m,f)}", f"nft add rule inet f dn iifname lan {ip} daddr {vip} dnat {ip} to {addr(m,f)}",
                f"nft add rule inet f sn oifname {p} masquerade", f"nft add rule inet f sn oifname {u} {ip} saddr {rack(n,f)} snat {ip} to {addr(n,f,1)}"]))
    time.sleep(1.1)
    OUT = {(h, fam): _socket(h, fam, socket.SOCK_RAW, socket.IPPROTO_RAW) for h in HOSTS for fam in (2, 10)}
    port = itertools.count(20000)
    def sample(): return [(f"h{a}", addr(a, f), addr(b, f, k), *R.choice([(6, 80), (17, 53)]), next(port)) for f in (4, 6) for a in (1, 2, 3) for b, k in ((1, 10), (2, 10), (3, 10), (7, 10), (a % 3 + 1, 200)) if a != b]
    dump(); write("dumps/cabling.json", {"links": links}); shutil.rmtree("model", ignore_errors=True)
    r = hc("import", "linux", "dumps", "--out", "model"); need(r.returncode == 0, r.stderr); shutil.copy("model/base.jsonl", "now.jsonl")
    down = set()
    for step in range(8):
        verdict = "base"
        if step:
            n = R.randint(1, 3); r, ups = f"r{n}", [f"to{m}" for m in (1, 2, 3) if m != n]; f = R.choice([4, 4, 6]); P = prefix(f); ip = "ip" if f == 4 else "ip6"
            have = json.loads(sh(r, f"ip -j -{f} route show exact {P}")); metric = min([it.get("metric", 0) for it in have] or [20]); kind = R.choice(["set", "set", "del", "port", "deny"])
            if kind == "set":
                act = R.choice([[R.choice(ups)]] * 4 + [ups, "discard", "deny"]); op = {"op": "set_route", "dst": P, "action": {"ports": act} if isinstance(act, list) else act}
                c = f"ip -{f} route replace {P} metric {metric} " + " ".join("nexthop " + VIA[n, u, f] for u in act) if isinstance(act, list) else f"ip -{f} route replace {'blackhole' if act == 'discard' else 'prohibit'} {P} metric {metric}"
            elif kind == "del":
                if not have: continue
                op = {"op": "delete_route", "dst": P}; c = f"ip -{f} route del {have[0].get('type','')} {P} metric {metric}"
            elif kind == "port":
                p = R.choice(ups * 2 + ["lan"]); up = (r, p) in down; down.add((r, p)); op = {"op": "set_port", "port": p, "up": False}; c = f"ip link set {p} down; sleep 1.1"
                if up: continue
            else:
                stage, p, m = R.choice(["in", "out"]), R.choice(ups + ["lan", None]), R.choice([1, 2, 3, 7]); fld = R.choice(["src", "dst"])
                op = {"op": "set_filter", "id": f"d{step}", "priority": 5, "stage": stage, "action": "deny", "match": {fld: addr(m, f), "proto": 6}, **({"ports": [p]} if p else {})}
                c = f"nft insert rule inet f {'top' if stage == 'in' else 'otop'} {(('iifname ' if stage == 'in' else 'oifname ') + p) if p else ''} {ip} {fld[0]}addr {addr(m, f)} meta l4proto tcp drop"
            write("c.jsonl", {"switch": r, "seq": 1, "ops": [op], "expect": [{"kind": "black_hole"}, {"kind": "inconsistent"}]})
            v = json.loads(hc("check", "--json", "--network", "model/network.json", "--base", "now.jsonl", "c.jsonl").stdout)
            if v["result"] not in ("safe", "unsafe") or not (v["result"] == "safe" or v.get("expected")): continue
            if not do(r, c): continue
            verdict = v["result"]; LOG.append(f"   ^ HAND {json.dumps(op)} {verdict}"); open("now.jsonl", "a").write(json.dumps({"switch": r, "ops": [op]}) + "\n")
        for x in RS + HOSTS: sh(x, "ip neigh flush all")
        ps = [p for p in sample() if ("r" + p[0][1], "lan") not in down]; real, path = shoot(ps); bad = []
        for p, x, y in zip(ps, real, path):
            s = said("now.jsonl", p); total += 1; firm += s is not None
            if s is not None and x not in s: bad.append((p, s))
        if bad:
            time.sleep(1.2); again, path = shoot([(*p[:5], next(port)) for p, _ in bad]); bad = [(p, s, x, y) for (p, s), x, y in zip(bad, again, path) if x not in s]
        if bad:
            print(f"=== seed {seed} step {step} {verdict}", *LOG, *(f"      {p[:4]} model {s} real {x} {y}" for p, s, x, y in bad[:3]), sep="\n"); break
    for s in OUT.values(): s.close()
print("done", firm, total)
