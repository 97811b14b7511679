from lab import *
fabric(routes=False)
# leaf1's up1 becomes a bridge with one member
sh("leaf1", "ip addr flush dev up1; ip link set up1 down; ip link set up1 name m1; ip link add up1 type bridge; ip link set m1 master up1; ip link set m1 up; ip link set up1 up; ip addr add 10.2.11.2/24 dev up1; ip addr add fd02:11::2/64 dev up1")
def routes():
  for l in (1,2):
    sh("spine1", f"ip route replace 10.1.{l}.0/24 via 10.2.{l}1.2; ip route replace fd01:{l}::/64 via fd02:{l}1::2")
    sh(f"leaf{l}", f"ip route replace 10.1.{3-l}.0/24 via 10.2.{l}1.1; ip route replace fd01:{3-l}::/64 via fd02:{l}1::1")
routes(); time.sleep(2)
start("h2", [sys.executable, "-c", "import socket\ns=socket.socket(10,2); s.bind(('::',8080))\nwhile 1: s.sendto(*s.recvfrom(9))"], "server")
works = lambda d: sh("h1", f"{sys.executable} -S -c \"import socket; s=socket.socket({10 if ':' in d else 2},2); s.settimeout(1.3); s.bind(('',{next(P)})); s.sendto(b'x',('{d}',8080)); s.recv(9)\"", check=False).returncode == 0
import itertools; P = itertools.count(30000)
cluster(); agents(*ROUTERS, options=("--compare-every-s", "60"))
K = []
for k, a, b in [("flood","off","on"),("bcast_flood","off","on"),("mcast_flood","off","on"),("proxy_arp","on","off"),("proxy_arp_wifi","on","off"),("neigh_suppress","on","off"),("isolated","on","off"),("learning off flood","off","on learning on"),("state","4","3"),("state","0","3")]:
    K.append(("leaf1", f"ip link set m1 type bridge_slave {k} {a}", f"ip link set m1 type bridge_slave {k} {b}"))
K += [("leaf1","ip link set up1 type bridge vlan_filtering 1; bridge vlan del dev m1 vid 1","ip link set up1 type bridge vlan_filtering 0"),
 ("leaf1","ip link set m1 arp off","ip link set m1 arp on"),("leaf1","ip link set up1 type bridge mcast_querier 1","ip link set up1 type bridge mcast_querier 0"),
 ("spine1","ip link set dn2 multicast off","ip link set dn2 multicast on"),
 ("spine1","ip link set dn2 mtu 1200","ip link set dn2 mtu 1500; ip link set dn2 down; ip link set dn2 up; ip addr add fd02:21::1/64 dev dn2; sleep 1"),
 ("spine1","tc qdisc add dev dn1 ingress_block 22 clsact; ip link add ifb9 type ifb; ip link set ifb9 up; tc filter add block 22 u32 match u32 0 0 action mirred egress redirect dev lo","tc qdisc del dev dn1 clsact; ip link del ifb9"),
 ("spine1","tc qdisc add dev dn2 egress_block 23 clsact; tc filter add block 23 u32 match u32 0 0 action mirred egress redirect dev lo","tc qdisc del dev dn2 clsact"),
 ("spine1","tc qdisc add dev dn2 root handle 1: htb; tc class add dev dn2 parent 1: classid 1:1 htb rate 1gbit; tc class add dev dn2 parent 1:1 classid 1:10 htb rate 1gbit; tc filter add dev dn2 parent 1: protocol ip u32 match u32 0 0 flowid 1:1; tc filter add dev dn2 parent 1:1 protocol ip prio 9 u32 match ip dst 10.1.2.0/24 action mirred egress redirect dev lo","tc qdisc del dev dn2 root"),
 ("spine1","tc qdisc add dev dn2 root handle 1: tbf rate 1gbit burst 1m limit 1m; tc qdisc add dev dn2 parent 1:1 handle 2: htb; tc filter add dev dn2 parent 2: protocol ip u32 match u32 0 0 action mirred egress redirect dev lo","tc qdisc del dev dn2 root"),
 ("spine1","tc qdisc add dev dn2 root tbf rate 1gbit burst 1m limit 1","tc qdisc del dev dn2 root"),
 ("spine1","tc qdisc add dev dn2 root bfifo limit 10","tc qdisc del dev dn2 root"),
 ("spine1","ip addr add 10.1.1.10/32 dev lo","ip addr del 10.1.1.10/32 dev lo"),
 ("spine1","ip addr add 10.2.21.2/32 dev lo","ip addr del 10.2.21.2/32 dev lo"),
 ("spine1","ip addr add fd02:21::2/128 dev lo","ip addr del fd02:21::2/128 dev lo"),
 ("leaf2","ip addr add 10.2.21.1/32 dev lo","ip addr del 10.2.21.1/32 dev lo"),
 ("leaf2","ip route add blackhole 10.2.21.1/32","ip route del blackhole 10.2.21.1/32"),
 ("leaf2","ip route add prohibit fd02:21::1/128; ip -6 route add blackhole fe80::/65 metric 1","ip route del prohibit fd02:21::1/128; ip -6 route del blackhole fe80::/65"),
 ("leaf2","ip -6 route del multicast ff00::/8 dev up1 table local","ip -6 route add multicast ff00::/8 dev up1 table local"),
 ("leaf2","ip rule add to 10.2.21.2 blackhole pref 0; ip rule add lookup local pref 5; ip rule del pref 0 lookup local","ip rule add lookup local pref 0; ip rule del pref 5; ip rule del to 10.2.21.2 blackhole"),
 ("leaf2","ip -6 rule add iif up1 blackhole pref 3 ipproto ipv6-icmp; ip -6 rule add lookup local pref 5; ip -6 rule del pref 0 lookup local","ip -6 rule add lookup local pref 0; ip -6 rule del pref 5; ip -6 rule del pref 3"),
 ("leaf2","ip rule add iif up1 lookup 100 pref 3; ip route add default via 10.1.2.10 table 100; ip rule add lookup local pref 5; ip rule del pref 0 lookup local","ip rule add lookup local pref 0; ip rule del pref 5; ip rule del pref 3; ip route flush table 100"),
 ("leaf2","ip -6 rule add iif up1 lookup 100 pref 3; ip -6 route add default via fd01:2::10 table 100; ip -6 rule add lookup local pref 5; ip -6 rule del pref 0 lookup local","ip -6 rule add lookup local pref 0; ip -6 rule del pref 5; ip -6 rule del pref 3; ip -6 route flush table 100"),
 ("spine1","ip route replace 10.1.2.0/24 via 10.2.21.255","true"),("spine1","ip route replace 10.1.2.0/24 via 10.2.21.1","true"),
 ("spine1","ip route replace fd01:2::/64 via fd02:21::","true"),
]
for r in ["ip ttl set 1","ip6 hoplimit set 1","meta pkttype set other","udp checksum set 1","ip frag-off set 100","ip length set 5","meta l4proto udp ct zone set 5","ip ecn set 3","ip6 flowlabel set 1","udp length set 3", "ip saddr set 127.0.0.1", "ip saddr set 10.2.11.1","ip saddr set 224.0.0.1","ip6 saddr set fe80::1","ip daddr set 224.0.0.9", "meta l4proto udp ip saddr set 0.0.0.0"]:
    K.append(("spine1", f"nft add table inet k; nft 'add chain inet k c {{ type filter hook prerouting priority -300; }}'; nft add rule inet k c udp dport 8080 {r}", "nft delete table inet k"))
for r in ["ether daddr set 02:00:00:00:00:09","vlan id set 4","meta pkttype set other"]:
    K.append(("spine1", f"nft add table netdev k; nft 'add chain netdev k c {{ type filter hook egress device dn2 priority 0; }}'; nft add rule netdev k c {r}", "nft delete table netdev k"))
part, of = map(int, os.environ["PART"].split())
def said(d): return trace(d, "--proto", "17", "--dport", "8080", "--sport", "30000")
def back(d): return trace(H1_6 if ":" in d else H1, "--src", d, "--proto", "17", "--sport", "8080", "--dport", "30000", start=("leaf2","host"))
for r, do, undo in K[part::of]:
    until(lambda: all(works(d) for d in (H2, H2_6)), 8) or print("NOT CLEAN"); until(lambda: all(said(d) == back(d) == "delivered" for d in (H2, H2_6)), 6) or print("model not clean")
    x = sh(r, do, check=False)
    if x.returncode: print("skip", do[:70], x.stderr[:80].strip()); sh(r, undo, check=False); continue
    for n in ROUTERS: sh(n, "ip neigh flush all")
    sh("leaf1", "bridge fdb flush dev up1 dynamic", check=False)
    time.sleep(1); s = [(said(d), back(d)) for d in (H2, H2_6)]; w = [works(d) for d in (H2, H2_6)]
    time.sleep(.5); s2 = [(said(d), back(d)) for d in (H2, H2_6)]
    wrong = any("unknown" not in a and (a == ("delivered",)*2) != b for a, b in zip(s, w))
    print("WRONG" if wrong else "ok", r, do[-130:], *((s, w, s2) if wrong else ()))
    sh(r, undo, check=False); routes()
    for n in ROUTERS: sh(n, "ip neigh flush all")
