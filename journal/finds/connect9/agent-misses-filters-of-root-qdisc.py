"""A `tc` filter on a port's root qdisc takes a rack's packets away. The agent reports nothing, and `trace` is sure that they are delivered.
--class puts it on one of the qdisc's classes. --control puts the same filter on `clsact`'s egress."""
from lab import *
fabric()
sh("spine1", "tc qdisc add dev dn2 root handle 1: htb; tc class add dev dn2 parent 1: classid 1:1 htb rate 1gbit; tc class add dev dn2 parent 1:1 classid 1:10 htb rate 1gbit;"
             "tc filter add dev dn2 parent 1: protocol ip prio 20 u32 match u32 0 0 flowid 1:1; tc qdisc add dev dn2 clsact")
cluster(); agents(*ROUTERS); watch(); need(ping() and trace() == "delivered", "no ping")
place = "egress" if CONTROL else "parent 1:1" if "--class" in sys.argv else "parent 1:"
sh("spine1", f"tc filter add dev dn2 {place} protocol ip prio 9 u32 match ip dst 10.1.2.0/24 action mirred egress redirect dev lo")
time.sleep(2); ok = agrees(); show_watch(); finish(ok)
