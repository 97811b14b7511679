"""A gated deny of ICMPv6 on a link is `safe`. Once it is installed as the manual says, all IPv6 over the link is lost, UDP too.
--control denies TCP instead."""
from lab import *
fabric()
for r in ROUTERS:  # Only so that entries age in a second, not in half a minute.
    sh(r, "for d in /proc/sys/net/ipv6/neigh/*; do echo 500 >$d/base_reachable_time_ms; echo 1 >$d/delay_first_probe_time; done")
sh("spine1", "nft add table inet f; nft 'add chain inet f pre { type filter hook prerouting priority -300; }'")
start("h2", [sys.executable, "-c", "import socket\ns=socket.socket(10,2); s.bind(('::',8080))\nwhile 1: s.sendto(*s.recvfrom(9))"], "server")
works = lambda: sh("h1", f"{sys.executable} -c \"import socket; s=socket.socket(10,2); s.settimeout(1); s.sendto(b'x',('{H2_6}',8080)); s.recv(9)\"", check=False).returncode == 0
cluster(); agents(*ROUTERS); pager(); watch()
need(until(works, 10), "no UDP over IPv6")
match, rule = ({"proto": 6}, "meta l4proto tcp") if CONTROL else ({"proto": 58}, "meta l4proto ipv6-icmp")
v = gate("spine1", {"op": "set_filter", "id": "no-ping", "priority": 10, "ports": ["dn1"], "match": match, "action": "deny"})
print("the gate:", brief(v))
if not v.get("recorded"): finish(not CONTROL)
need(hc("wait", "spine1", str(v["seq"])).returncode == 0, "not clear")
sh("spine1", f"nft insert rule inet f pre iifname dn1 {rule} drop")
hc("confirm", "spine1", str(v["seq"]))
is_lost = until(lambda: not works() and not works(), 15); time.sleep(4)
print("UDP from h1 to h2 over IPv6", "is LOST" if is_lost else "works"); show_watch(); print("pages:", pages())
finish(not is_lost)
