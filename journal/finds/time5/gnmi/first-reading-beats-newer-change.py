"""The switch copies its tables when the proxy subscribes, and stamps each part of that reading as it sends it, 0.3 s later. Meanwhile the rack
moves from b to c; that notification follows the reading, with its true time. The record keeps the OLD route. --control: the reading is stamped when copied."""
from rig import *
up(TRIANGLE, [rule("b", RACK, ["to-c"]), rule("c", RACK, ["hosts"])])
plain = GnmiSwitch.subscribe
def subscribe(self, requests, context):
    late = []
    if not self.streams:
        copied = aft_route(RACK, 1); time.sleep(0.15); newer = aft_route(RACK, 2); time.sleep(0.15)
        self.past.append(copied if CONTROL else aft_route(RACK, 1)); late = [newer]
    else: self.past.append(aft_route(RACK, 2))
    for it in plain(self, requests, context):
        yield it
        if it.sync_response: yield from (gnmi.SubscribeResponse(update=one) for one in late)
GnmiSwitch.subscribe = subscribe
a = aft_switch(["to-b", "to-c", "hosts"], {})
proxy([{"name": "a", "gnmi": a.address}])
time.sleep(8)
gated = gate(rule("b", RACK, ["to-a"]))
print("record:", recorded("a"), "\ngate b's detour by a:", brief(gated))
verdict(gated["result"] == "unsafe", "a firm loop that isn't there")
