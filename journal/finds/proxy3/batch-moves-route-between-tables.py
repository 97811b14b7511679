"""One batch moves a prefix to another table of routes, make before break. The switch forwards as before, but the record loses the route,
and the gate then passes a real loop. --control: two writes."""
from rig import *

program = Program({it: ([("dst", 32, "lpm")], "drop", True) for it in ("routes", "more")}, {"forward": [("port", 9)], "drop": []})
mapping = ROUTER_MAPPING.replace("[actions]", 'more = { kind = "routes", dst = "dst" }\n[actions]')
up(TRIANGLE, [rule("b", "10.0.0.0/8", ["to-c"]), rule("c", "10.0.0.0/8", ["hosts"])])
old, new = [program.entry(it, {"dst": RACK}, "forward", 1) for it in ("routes", "more")]
a = P4Switch(program, [old, program.entry("routes", {"dst": "10.0.0.0/8"}, "forward", 2)])
proxy([a.config("a", {1: "to-b", 2: "to-c"})], mapping, mode="enforce")
controller, updates = Controller(), [(INSERT, new), (DELETE, old)]
need(([controller.write(*it) for it in updates] if CONTROL else controller.batch(updates)) == ["OK", "OK"], "the writes failed")
time.sleep(2)
gated = gate(rule("b", RACK, ["to-a"]))
print("record:", routes_of("a"), "\ngate b's route to a, which sends it back:", brief(gated))
verdict(gated["result"] == "safe", "the gate passed a real loop")
