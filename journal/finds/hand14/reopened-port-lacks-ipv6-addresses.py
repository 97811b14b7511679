"""With an import and no agent, a Linux port is shut and opened again. It has lost its IPv6 addresses, but traces still cross it.
--control sets `keep_addr_on_down`."""
import os, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "connect9"))
from lab import *
fabric()
if CONTROL: sh("leaf2", "sysctl -qw net.ipv6.conf.all.keep_addr_on_down=1")
cluster()
need(ping(H2_6), "no IPv6")
for up in (False, True):
    v = gate("leaf2", {"op": "set_port", "port": "host", "up": up}, expect=[{"kind": "black_hole"}])
    print("the gate:", brief(v))
    if not v.get("recorded"): need(up, "the shut was turned down"); finish(not CONTROL)
    sh("leaf2", f"ip link set host {'up' if up else 'down'}")
    hc("confirm", "leaf2", str(v["seq"]))
need(until(ping, 10), "the port didn't come back")
until(lambda: ping(H2_6), 5)
finish(agrees(H2_6))
