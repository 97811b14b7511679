"""A gated deny of one bad host on a rack's IPv6 subnet is refused: it "would stop ... the port's IPv6 in both directions". Installed above
all rules, it harms no other host. --control blocks an IPv4 host."""
from lab import *
fabric(); cluster()
bad = "10.1.1.66" if CONTROL else "fd01:1::66"
v = gate("leaf1", {"op": "set_filter", "id": "bad", "priority": 10, "ports": ["host"], "match": {"src": bad}, "action": "deny"}); print(v)
sh("leaf1", f"nft add table inet f; nft 'add chain inet f pre {{ type filter hook prerouting priority -300; }}'; nft add rule inet f pre iifname host ip{'' if CONTROL else 6} saddr {bad} drop; ip neigh flush all")
sh("h1", "ip neigh flush all"); need(until(lambda: ping(H2_6), 8), "it did harm")
finish(v.get("recorded"))
