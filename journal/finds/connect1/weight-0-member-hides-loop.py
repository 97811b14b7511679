"""An AFT group has a member of weight 0. By openconfig-aft, "the remaining entries are used until all entries become unusable".
The other member's port fails, and packets loop by way of b. hopcheck firmly says that a drops them. --control: b's member has weight 1."""
from rig import *

up(TRIANGLE, [rule("b", RACK, ["to-a"]), rule("c", RACK, ["hosts"])])
member = lambda index, weight: {("next-hops", ("next-hop", "index", index), "state/" + leaf): it for leaf, it in (("index", index), ("weight", weight))}
group = notification(AFTS + ["next-hop-groups", ("next-hop-group", "id", 7)], {"state/id": 7} | member(2, 1) | member(1, int(CONTROL)))
a = aft_switch(["to-b", "to-c", "hosts"], {}, [group, aft_route(RACK, 7)])
proxy([{"name": "a", "gnmi": a.address}])
a.send(oper_status("to-c", "DOWN"))
time.sleep(4)
traced = run("trace", "--from", "a", "--dst", "10.1.2.9")[1][0]
ends = [it["end"] for it in traced["paths"]]
print("a's record:", recorded("a"), "\ntrace:", ends, traced.get("unmodelled"))
verdict("loop" not in ends and not traced.get("unmodelled"), "the loop isn't seen, and nothing is in doubt")
