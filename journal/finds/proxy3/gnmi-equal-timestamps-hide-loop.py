"""A switch whose timestamps have whole seconds turns the rack to b, and 400 ms later back. Both come within gnmi_delay_ms of their
timestamp. They are merged into no change. --control: exact timestamps."""
from rig import *

up(TRIANGLE, [rule("b", RACK, ["to-a"]), rule("c", RACK, ["hosts"])])
a = aft_switch(["to-b", "to-c", "hosts"], {RACK: "to-c"})
proxy([{"name": "a", "gnmi": a.address}])
time.sleep(4); seen = len(watched()); time.sleep(1.05 - time.time() % 1)
for group in (1, 2):
    told = aft_route(RACK, group)
    if not CONTROL: told.timestamp -= told.timestamp % 10**9
    a.send(told); time.sleep(0.4)
found = until(lambda: any("loop" in kinds(it) or "unchecked" in json.dumps(it) for it in watched()[seen:]), 10)
print(*map(brief, watched()[seen:]), sep="\n")
verdict(not found, "a loop of 400 ms is never told of")
