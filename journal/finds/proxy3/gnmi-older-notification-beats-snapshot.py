"""The rack goes to b, and 20 ms later back to c, just as the proxy subscribes. The first reading has the newer state, and the older
notification follows it, well within gnmi_delay_ms. The record keeps the older for good. --control: the newer is sent again too."""
from rig import *

up(TRIANGLE, [rule("b", RACK, ["to-c"]), rule("c", RACK, ["hosts"])])
plain = GnmiSwitch.subscribe
def subscribe(self, requests, context):
    late = []
    if not self.streams:
        older = aft_route(RACK, 1); time.sleep(0.02); newer = aft_route(RACK, 2)
        self.past.append(newer); late = [older] + [newer] * CONTROL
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
