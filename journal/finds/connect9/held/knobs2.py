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
K=[("spine1","ip link add link dn2 name mv type macvlan mode passthru; ip link set mv up","ip link del mv"),
("spine1","ip link add link dn2 name mv type macvlan mode source; ip link set mv type macvlan macaddr add $(nsenter --net=/run/netns/leaf2 ip -j link show up1 | jq -r .[0].address); ip link set mv type macvlan mode source nodst; ip link set mv up","ip link del mv"),
("leaf1","ebtables-legacy -A INPUT -j DROP","ebtables-legacy -F"),("leaf1","ebtables-nft -A INPUT -j DROP","ebtables-nft -F"),("leaf1","ebtables-nft -P OUTPUT DROP","ebtables-nft -P OUTPUT ACCEPT"),
("leaf1","ebtables-legacy -t nat -A POSTROUTING -j DROP","ebtables-legacy -t nat -F"),
("spine1","arptables-legacy -A INPUT -j DROP","arptables-legacy -F"),("spine1","arptables-nft -A INPUT -j DROP","arptables-nft -F"),
("spine1","arptables-nft -A OUTPUT -j mangle --mangle-mac-s 02:00:00:00:00:09","arptables-nft -F"),
("spine1","ip xfrm policy add dst 10.1.2.0/24 dir fwd action block","ip xfrm policy flush"),
("spine1","ip xfrm policy setdefault fwd block","ip xfrm policy setdefault fwd accept"),
("spine1","ip xfrm policy setdefault out block","ip xfrm policy setdefault out accept"),
("spine1","ip xfrm policy setdefault in block","ip xfrm policy setdefault in accept"),
("spine1","ip xfrm policy add dst 10.1.2.0/24 dir out action block; sleep .5; ip xfrm policy update dst 10.1.2.0/24 dir out action allow","ip xfrm policy flush"),
("spine1","ip xfrm policy add dst 10.1.2.0/24 dir out action block limit time-hard 1; sleep 2","ip xfrm policy flush"),
("spine1","ip xfrm policy add dst 10.1.2.0/24 dev dn2 dir out action block","ip xfrm policy flush"),
("spine1","ip neigh replace 10.2.21.2 dev dn2 lladdr 02:00:00:00:00:09 nud permanent","ip neigh del 10.2.21.2 dev dn2"),
("spine1","ip neigh replace 10.2.21.2 dev dn2 lladdr 02:00:00:00:00:09 nud noarp extern_learn","ip neigh del 10.2.21.2 dev dn2"),
("spine1","ip neigh replace 10.2.21.2 dev dn2 lladdr $(nsenter --net=/run/netns/leaf2 ip -j link show up1 | jq -r .[0].address) nud permanent; sleep 1; nsenter --net=/run/netns/leaf2 ip link set up1 address 02:00:00:00:01:09; sleep 1","ip neigh del 10.2.21.2 dev dn2"),
("leaf2","ip neigh replace 10.1.2.10 dev host lladdr 02:00:00:00:00:09 nud permanent","ip neigh del 10.1.2.10 dev host"),
("spine1","ip link set dn2 protodown on","ip link set dn2 protodown off"),
("spine1","ip link set dn2 mode dormant; ip link set dn2 state dormant","ip link set dn2 mode default; ip link set dn2 state up"),
("spine1","ip route replace 10.1.2.0/24 via 10.2.21.2 mtu lock 20","true"),
("spine1","ip route replace 10.1.2.0/24 dev dn2","true"),
("spine1","ip route add broadcast 10.1.2.10 dev dn1 table local","ip route del broadcast 10.1.2.10 dev dn1 table local"),
("spine1","ip addr add 10.77.0.1/24 brd 10.1.2.10 dev dn1","ip addr del 10.77.0.1/24 dev dn1"),
("spine1","ip route add multicast 10.1.2.10 dev dn1","ip route del multicast 10.1.2.10 dev dn1"),
("spine1","ip -6 route add multicast fd01:2::10 dev dn1","ip -6 route del multicast fd01:2::10 dev dn1"),
("spine1","ip route add anycast 10.1.2.10 dev dn1","ip route del anycast 10.1.2.10 dev dn1"),
("spine1","ip addr add 10.1.2.11/30 dev dn1 noprefixroute; ip addr add 10.1.2.9 peer 10.1.2.10 dev dn1","ip addr del 10.1.2.11/30 dev dn1; ip addr del 10.1.2.9 peer 10.1.2.10 dev dn1"),
("spine1","sysctl -qw net.ipv6.conf.dn1.forwarding=0","sysctl -qw net.ipv6.conf.dn1.forwarding=1"),
("spine1","sysctl -qw net.ipv6.conf.all.forwarding=0","sysctl -qw net.ipv6.conf.all.forwarding=1"),
("spine1","sysctl -qw net.ipv6.conf.all.forwarding=0 net.ipv6.conf.dn1.force_forwarding=1 net.ipv6.conf.dn2.force_forwarding=1; sleep 1; sysctl -qw net.ipv6.conf.dn1.force_forwarding=0","sysctl -qw net.ipv6.conf.all.forwarding=1"),
("spine1","sysctl -qw net.ipv6.conf.all.proxy_ndp=1; ip -6 neigh add proxy fd01:2::10 dev dn1","ip -6 neigh del proxy fd01:2::10 dev dn1"),
("spine1","iptables-legacy -t raw -P PREROUTING DROP","iptables-legacy -t raw -P PREROUTING ACCEPT"),
("spine1","iptables-legacy -t security -A FORWARD -j DROP","iptables-legacy -t security -F"),
("spine1","iptables-legacy -A FORWARD -j DROP; sleep 1; iptables-legacy -R FORWARD 1 -j ACCEPT","iptables-legacy -F"),
("spine1","iptables-nft -A FORWARD -p udp -m udp ! --dport 0:65535 -j DROP","iptables-nft -F"),
("spine1","iptables-nft -A FORWARD -m comment --comment 'a\\\" -j ACCEPT' -j DROP","iptables-nft -F"),
("spine1","ip6tables-nft -A FORWARD -m rt ! --rt-type 0 -j DROP","ip6tables-nft -F"),
("spine1","iptables-nft -A FORWARD -m conntrack --ctstate NEW -m conntrack --ctdir ORIGINAL -j DROP","iptables-nft -F"),
("spine1","iptables-nft -A FORWARD -m addrtype --dst-type UNICAST -j DROP","iptables-nft -F"),
("spine1","iptables-legacy -A FORWARD -m addrtype ! --dst-type LOCAL,BROADCAST -j DROP","iptables-legacy -F"),
("spine1","nft add table inet k; nft 'add set inet k s { type ipv4_addr; flags timeout; }; add chain inet k c { type filter hook forward priority 0; }; add rule inet k c ip daddr != @s ip daddr 10.1.2.10 drop; add element inet k s { 10.1.2.10 timeout 1s }'; sleep 2","nft delete table inet k"),
("spine1","nft add table inet k; nft 'add chain inet k c { type filter hook forward priority 0; }; add rule inet k c meta oifname dn2 meta iifname != dn2 meta pkttype host drop'","nft delete table inet k"),
("spine1","nft add table inet k; nft 'add chain inet k c { type filter hook forward priority 0; }; add rule inet k c ct state new udp dport 8080 counter flow add @x'","nft delete table inet k"),
("spine1","(echo 'add table inet k { flags owner; }; add chain inet k c { type filter hook forward priority 0; policy drop; }'; sleep 1.5) | nft -i","true"),
]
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
    print("WRONG" if wrong else "ok", r, do[-130:], *((s, w, s2) if wrong else (s[0][0],s[1][0],w)))
    sh(r, undo, check=False); routes()
    for n in ROUTERS: sh(n, "ip neigh flush all")
