"""With an import and no agents, a link is shut through the gate, with an `expect` for the rack behind it, and opened again. Linux has flushed the static
route by it for good. The opening is `safe`, `audit` is clean, and `trace` is sure that the rack is reached. --control adds the route again."""
from lab import *
fabric(); cluster()
for up in (False, True):
    v = gate("leaf1", {"op": "set_port", "port": "up1", "up": up}, expect=[{"kind": "black_hole"}] * (not up)); print(brief(v)[:60])
    if not v.get("recorded"): need(up, "the shut is turned down"); finish(True)
    sh("leaf1", f"ip link set up1 {'up' if up else 'down'}"); hc("confirm", "leaf1", str(v["seq"])); time.sleep(1.5)
if CONTROL: sh("leaf1", "ip route add 10.1.2.0/24 via 10.2.11.1")
print("audit exits with", hc("audit").returncode)
finish(agrees())
