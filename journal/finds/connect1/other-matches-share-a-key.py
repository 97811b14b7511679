"""Two ACL entries differ only in a match of the architecture's own kind (`FieldMatch.other`). The proxy drops that value, so they share a key.
Deleting one takes the doubt off the switch, though the other still drops packets. --control: they also differ in priority."""
from rig import *

program = Program({"routes": ([("dst", 32, "lpm")], "drop", True), "acl": ([("dst", 32, "ternary"), ("app", 16, "optional")], "NoAction", True)},
                  {"forward": [("port", 9)], "drop": [], "deny": []})
program.tables["acl"].match_fields[1].other_match_type = "list"
mapping = ROUTER_MAPPING.replace("[actions]", 'acl = { kind = "filters", stage = "in" }\n[actions]') + 'deny = "deny"\n[fields]\ndst = "dst4"\n'


def deny(value, priority):
    entry = program.entry("acl", {"dst": RACK}, "deny", priority=priority)
    entry.match.add(field_id=2, other={"type_url": "example.com/List", "value": value})
    return entry


up(TRIANGLE, [rule("b", RACK, ["to-c"]), rule("c", RACK, ["hosts"])])
first, second = deny(b"1", 5), deny(b"2", 5 + CONTROL)
a = P4Switch(program, [program.entry("routes", {"dst": RACK}, "forward", 2), first, second])
proxy([a.config("a", {1: "to-b", 2: "to-c"})], mapping)
need(Controller().write(DELETE, first) == "OK" and a.has(second), "the write failed")
time.sleep(1)
gated = gate(rule("b", RACK, ["to-a", "to-c"]))
print("a's record:", recorded("a"), "\ngate a second path by a:", brief(gated))
verdict(gated["result"] == "safe", "an entry that the switch has is in no rule")
