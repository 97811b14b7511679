"""At one timestamp a gets a null route and turns the rack from b to c. 300 ms later b turns to a, which is safe. 400 ms after that, a gets
an unrelated new next hop. That is taken to complete the null route, so the rack's change gets its timestamp. --control: no null route."""
from rig import *

up(TRIANGLE, [rule("c", RACK, ["hosts"])])
a = aft_switch(["to-b", "to-c", "hosts"], {RACK: "to-b"}, aft_group(9, "hosts" if CONTROL else None))
b = aft_switch(["to-a", "to-c", "hosts"], {RACK: "to-c"})
proxy([{"name": "a", "gnmi": a.address}, {"name": "b", "gnmi": b.address}])
time.sleep(5)
seen, both = len(watched()), [aft_route("192.0.2.1/32", 9), aft_route(RACK, 2)]
both[1].timestamp = both[0].timestamp
a.send(*both); time.sleep(0.3)
b.send(aft_route(RACK, 1)); time.sleep(0.4)
a.send(*aft_group(20, "hosts")); time.sleep(10)
told = watched()[seen:]
print(*map(brief, told), sep="\n")
verdict(any("loop" in kinds(it) and it.get("result") != "unknown" for it in told), "a loop that never stood")
