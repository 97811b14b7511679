"""The gate passes an expected shut of a rack's port, and real packets then loop by an `ip rule` that comes after the main table.

leaf2 has `ip rule add pref 40000 from 10.1.0.0/16 lookup 7`, with a default route there. With --control it has neither.
"""
from lab import *

fabric()
if not CONTROL: sh("leaf2","ip route add default via 10.2.21.1 table 7");sh("leaf2","ip rule add pref 40000 from 10.1.0.0/16 lookup 7")
cluster()
agents(*ROUTERS)
is_firm = ping() and trace() == "delivered"
expect = [{"kind": "black_hole", "match": {"dst": it}} for it in ("10.1.2.0/24", "fd01:2::/64")]
verdict = gate("leaf2", {"op": "set_port", "port": "host", "up": False}, expect=expect)
print("  the gate:", brief(verdict), "recorded:", verdict.get("recorded"))
sh("leaf2", "ip link set host down")
time.sleep(1)
real = loops()
print("  after `ip link set host down`, a real packet loops:", real)
finish(is_firm and verdict["result"] != "refused" and verdict.get("recorded") is (not real))
