"""An AFT route that is directly connected on a tunnel interface is recorded as `deliver`, though tunnels are to be unmodelled.
So the gate firmly passes moving traffic into it. --control: the same route is static."""
from rig import *

up(TRIANGLE, [rule("b", RACK, ["to-c"]), rule("c", RACK, ["hosts"])])
leaves = {"state/prefix": RACK, "state/next-hop-group": 8, "state/origin-protocol": "STATIC" if CONTROL else "DIRECTLY_CONNECTED"}
hop = notification(AFTS + ["next-hops", ("next-hop", "index", 8)], {"state/index": 8, "interface-ref/state/interface": "Tunnel0", "state/encapsulate-header": "GRE"})
a = aft_switch(["to-b", "to-c", "hosts"], {}, [hop, aft_group(8, None)[1], notification(AFTS + ["ipv4-unicast", ("ipv4-entry", "prefix", RACK)], leaves)])
proxy([{"name": "a", "gnmi": a.address}])
gated = gate(rule("b", RACK, ["to-a"]))
print("a's record:", recorded("a"), "\ngate b's route to a:", brief(gated))
verdict(gated["result"] == "safe", "traffic into a tunnel is firmly delivered")
