"""Random kernel changes on leaf1, with IPv6 churn and pauses. When all is quiet, the record must equal a new agent's first reading."""
from lab import *
import random
R = random.Random(int(os.environ.get("V", 1)))
fabric(); ipv6_table(3000)
sh("leaf1", "nft add table inet f; nft 'add chain inet f c { type filter hook forward priority 0; }'")
cluster(); agents("leaf1")
st = lambda: json.loads(hc("status", "--json").stdout or "{}")
def record(): return {json.dumps(op, sort_keys=True) for l in hc("show", "leaf1", "--json").stdout.splitlines() for op in json.loads(l).get("ops", []) if '"agent' not in json.dumps(op)}
def command():
    n, u, ad = R.randrange(4), R.choice("12"), R.choice(["add", "del"])
    return R.choice([
        f"ip route {R.choice(['replace','replace','del','append'])} 10.50.{n}.0/24 via 10.2.1{u}.1 metric {R.choice([0,0,5])}",
        f"ip route replace 10.50.{n}.0/24 nexthop via 10.2.11.1 nexthop via 10.2.12.1",
        f"ip route {R.choice(['replace','del','append'])} fd50:{n}::/32 via fd02:1{u}::1",
        f"ip nexthop replace id {n+1} via 10.2.1{u}.1 dev up{u}; ip route replace 10.51.{n}.0/24 nhid {n+1}", f"ip nexthop del id {n+1}",
        f"ip route {ad} blackhole 10.50.0.0/16", f"ip rule {ad} to 10.50.{n}.0/24 table 7 pref 10{n}", f"ip route {ad} 10.50.{n}.0/25 via 10.2.1{u}.1 table 7",
        f"nft add rule inet f c ip daddr 10.50.{n}.0/24 drop", "nft flush chain inet f c",
        f"iptables-legacy -{R.choice('ADD')} FORWARD -d 10.51.{n}.0/24 -j DROP", f"ip6tables-legacy -{R.choice('ADD')} FORWARD -d fd50:{n}::/32 -j DROP",
        f"ip addr {ad} 10.99.{n}.1/32 dev lo", f"ip addr {ad} fd99:{n}::1/64 dev host", f"ip link set up2 {R.choice(['down','up','up'])}; ip addr add fd02:12::2/64 dev up2",
        f"sysctl -qw net.ipv4.conf.up{u}.rp_filter={R.choice('001')}", f"ip link add docker0 type bridge; ip addr add 172.17.0.1/16 dev docker0; ip link set docker0 up", "ip link del docker0"])
end, turn = time.time() + int(os.environ.get("S", 200)), 0
while time.time() < end:
    turn += 1; done = []
    churn = R.random() < .6
    if churn:
        open("churn", "w").write("".join(f"route {R.choice(['del','replace'])} fd77:{R.randrange(3000):x}::/32 via fd01:1::10\n" for _ in range(R.choice([300, 5000, 30000]))))
        ch = start("leaf1", ["ip", "-force", "-batch", "churn"], "ch")
    for _ in range(R.randrange(2, 14)):
        if R.random() < .3: s = R.choice([signal.SIGSTOP, signal.SIGCONT]); AGENTS["leaf1"].send_signal(s); done.append(s.name)
        done.append(command()); sh("leaf1", done[-1], check=False); time.sleep(R.choice([0, 0, .02, .1]))
    AGENTS["leaf1"].send_signal(signal.SIGCONT)
    if churn: ch.wait(); open("ch.err", "w")
    t = time.time(); time.sleep(3); ok = until(lambda: not st().get("blind_spots"), 90, .5); t = time.time() - t
    cpu = sum(map(int, open(f"/proc/{AGENTS['leaf1'].pid}/stat").read().split()[13:15])) / 100
    before = record(); alive = AGENTS["leaf1"].poll()
    AGENTS["leaf1"].terminate(); AGENTS["leaf1"].wait(); agent("leaf1"); time.sleep(1.5); until(lambda: not st().get("blind_spots"), 20)
    after = record()
    print(turn, len(before), churn and len(open("churn").readlines()), f"{t:.0f}s cpu {cpu}", len(verdicts("leaf1")), len(sh("leaf1", "ip rule").splitlines()), "same" if before == after else "DIFFERS", "" if ok else "STUCK", alive or "")
    if before != after: print("  ", done, *(f"   -{x[:250]}" for x in sorted(before - after)[:5]), *(f"   +{x[:250]}" for x in sorted(after - before)[:5]), sep="\n")
print([l[:200] for l in log("leaf1").splitlines() if "ERROR" in l or "panic" in l][:10])
