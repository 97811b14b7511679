"""A table is `unmodelled` in the mapping, and its default action drops all. The proxy never reads that, so the switch is firm and the gate sends
traffic into it. MODE=const: the default is constant. MODE=written: it is written through the proxy, which then restarts. --control: the mapping lacks the table."""
from rig import *

MODE = os.environ.get("MODE")
program = Program({"routes": ([("dst", 32, "lpm")], "drop", True), "guard": ([("dst", 32, "ternary")], "NoAction" if MODE == "written" else "drop", MODE == "const")}, {"forward": [("port", 9)], "drop": []})
mapping = ROUTER_MAPPING if CONTROL else ROUTER_MAPPING.replace("[actions]", 'guard = { kind = "unmodelled" }\n[actions]')
up(TRIANGLE, [rule("b", RACK, ["to-c"]), rule("c", RACK, ["hosts"])])
a = P4Switch(program, [program.entry("routes", {"dst": RACK}, "forward", 2)])
begin = lambda: proxy([a.config("a", {1: "to-b", 2: "to-c"})], mapping, late_write_ms=1000)
child = begin()
if MODE == "written":
    entry = program.entry("guard", {}, "drop"); entry.is_default_action = True
    need(Controller().write(MODIFY, entry) == "OK", "no write"); time.sleep(1)
    print("before the restart:", recorded("a"))
    child.kill(); child.wait(); begin(); time.sleep(4)
gated = gate(rule("b", RACK, ["to-a"]))
print("record:", recorded("a"), "\ngate b's route by a:", brief(gated))
verdict(gated["result"] == "safe", "traffic is sent into a switch that drops all")
