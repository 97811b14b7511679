"""Two tables of routes have the same entry for a prefix. One batch deletes both. Each deletion is previewed with the other entry still
there, so neither has an operation, and both skip the gate. --control: two writes. MODE=rollback: as ROLLBACK_ON_ERROR."""
from rig import *

program = Program({it: ([("dst", 32, "lpm")], "drop", True) for it in ("routes", "more")}, {"forward": [("port", 9)], "drop": []})
mapping = ROUTER_MAPPING.replace("[actions]", 'more = { kind = "routes", dst = "dst" }\n[actions]')
up(TRIANGLE, [rule("b", RACK, ["to-a"]), rule("b", "10.0.0.0/8", ["to-c"]), rule("c", "10.0.0.0/8", ["hosts"])])
twins = [program.entry(it, {"dst": RACK}, "forward", 2) for it in ("routes", "more")]
a = P4Switch(program, twins + [program.entry("routes", {"dst": "10.0.0.0/8"}, "forward", 1)])
proxy([a.config("a", {1: "to-b", 2: "to-c"})], mapping, mode="enforce")
controller = Controller()
answers = [controller.write(DELETE, it) for it in twins] if CONTROL else controller.batch([(DELETE, it) for it in twins], atomicity=int(os.environ.get("MODE") == "rollback"))
time.sleep(6)
print("answers:", answers, " the switch has:", [a.has(it) for it in twins], "\nrecord:", routes_of("a"), " blind:", blind())
verdict(not any(map(a.has, twins)), "enforce installed a loop between a and b")
