"""Settings that the dumps show, and that stop a link for good, while `trace` is sure: a bridge's only member neither learns nor floods,
or with --rule, an `ip rule` ahead of `local` keeps ARP from being answered (by `import`)."""
from lab import *
fabric()
if "--rule" in sys.argv:
    need(ping(), "no ping")
    sh("leaf2", f"ip route add 10.1.2.0/24 dev host table 100; ip route add default via 10.1.2.10 table 100; ip rule add iif up1 lookup 100 pref {9 if CONTROL else 3}; ip rule add lookup local pref 5; ip rule del pref 0")
    sh("spine1", "ip neigh flush all"); sh("leaf2", "ip neigh flush all"); imported()
    said = trace(files="model"); sh("h2", "nft add table inet n; nft 'add chain inet n c { type filter hook input priority 0; }; add rule inet n c icmp type echo-request counter'")
    ping(); arrives = "packets 0" not in sh("h2", "nft list ruleset"); print("arrives:", arrives, "trace:", said)
    finish(said == "unknown" or arrives == (said == "delivered"))
else:
    sh("leaf1", "ip addr flush dev up1; ip link set up1 down; ip link set up1 name m1; ip link add up1 type bridge; ip link set m1 master up1; ip link set m1 up; ip link set up1 up;"
                "ip addr add 10.2.11.2/24 dev up1; ip route add 10.1.2.0/24 via 10.2.11.1"); time.sleep(2)
cluster(); agents(*ROUTERS); watch(); need(ping() and trace() == "delivered", "no ping")
sh("leaf1", f"ip link set m1 type bridge_slave learning {'on' if CONTROL else 'off'} flood off; bridge fdb flush dev up1 dynamic; ip neigh flush all")
time.sleep(2); ok = agrees(); show_watch(); finish(ok)
