"""b is followed by gNMI, and stamps each leaf of a reading with its last change. One port last changed before NTP stepped b's clock back by an hour.
The clock is right now, and so is each notification. But each is older than that leaf, so the proxy reads the whole switch again for each.
--control: no such leaf."""
from rig import *

OTHER = "10.9.0.0/24"
contexts, subscribe = [], GnmiSwitch.subscribe
GnmiSwitch.subscribe = lambda self, requests, context: contexts.append(context) or subscribe(self, requests, context)
up(TRIANGLE, [rule("a", RACK, ["to-c"])] + [rule(s, p, ["hosts"]) for s, p in (("c", RACK), ("c", OTHER), ("a", OTHER))])
leaf = oper_status("hosts", "UP")
leaf.timestamp += 0 if CONTROL else 3600 * 10**9
b = aft_switch(["to-a", "to-c", "hosts"], {RACK: "to-c", OTHER: "to-a"}, [leaf])
proxy([{"name": "b", "gnmi": b.address}], gnmi_delay_ms=200)
for turn in range(22):
    if turn == 10: before, blinded = len(b.streams), 0
    b.send(aft_route(OTHER, 2 - turn % 2))
    time.sleep(.25)
    if turn >= 10: blinded += gate(rule("a", RACK, ["to-b"]), "--dry-run")["result"] != "safe"
print(f"{len(b.streams) - before} readings for 12 changes, and a dry run through b was not safe after {blinded}")
print("subscriptions that the proxy has left open:", sum(it.is_active() for it in contexts))
verdict(len(b.streams) - before > 2, "the whole switch is read for each change")
