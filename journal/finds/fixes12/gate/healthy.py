"""Probe: what the gate says of a harmless opening. --bgp, --ignore, --no-agents."""
from lab import *
BGP = "--bgp" in sys.argv
fabric(not BGP)
for r in ROUTERS: sh(r, "sysctl -qw net.ipv6.conf.all.keep_addr_on_down=1")
if "--ignore" in sys.argv:
    for r in ROUTERS: sh(r, "sysctl -qw net.ipv{4,6}.conf.all.ignore_routes_with_linkdown=1")
if BGP:
    for r in ROUTERS: frr(r, bgp(r))
    need(until(ping, 20), "no bgp"); time.sleep(3)
if "--default" in sys.argv:
    for r, via in (("leaf1", "10.2.11.1"), ("spine1", "10.2.21.2"), ("spine2", "10.2.22.2"), ("leaf2", "10.1.2.10")): sh(r, f"ip route add default via {via}")
cluster(); agents(*ROUTERS)
for sw, port in (("leaf1", "up2"), ("spine2", "dn2")):
    v = gate(sw, {"op": "set_port", "port": port, "up": False}, expect=[{"kind": k} for k in ("black_hole", "inconsistent", "loop")]); print("shut", brief(v), v.get("detail"))
    sh(sw, f"ip link set {port} down"); time.sleep(4)
    o = gate(sw, {"op": "set_port", "port": port, "up": True}, flag="--dry-run"); print("open", brief(o), o.get("detail"))
    if v.get("recorded"): r = hc("undo", sw, str(v["seq"])); print("undo", r.returncode, r.stdout[:900], r.stderr)
    sh(sw, f"ip link set {port} up"); time.sleep(5)
