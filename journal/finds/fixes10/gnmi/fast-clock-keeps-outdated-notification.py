"""b is followed by gNMI, has 20,000 routes, and its clock is 2 s fast. Its first subscription gets, just after its reading, a notification that is older than that.
The resync takes over twice `gnmi_delay_ms` (50 here), so by then the proxy has cut the reading's time back to its own clock's. The outdated route stays in the record, and the gate passes a loop.
--control: b's clock is right."""
from rig import *

up(TRIANGLE, [rule("a", RACK, ["to-c"]), rule("c", RACK, ["hosts"]), rule("c", "0.0.0.0/0", ["hosts"]), rule("a", "0.0.0.0/0", ["to-c"])])
older = aft_route(RACK, 2)
b = aft_switch(["to-a", "to-c", "hosts"], {**{f"10.{100 + (i >> 8)}.{i & 255}.0/24": "to-c" for i in range(int(os.environ.get("ROUTES", 20000)))}, RACK: "to-a"})


def subscribe(self, requests, context):
    next(requests); later = queue.Queue(); self.streams.append(later); context.add_callback(lambda: later.put(None))
    yield from (gnmi.SubscribeResponse(update=it) for it in self.past[:-1])
    if len(self.streams) == 1:
        older.timestamp = time.time_ns() + (0 if CONTROL else 2 * 10**9)
        self.past[-1].timestamp = older.timestamp + 10**6
        time.sleep(.002); later.put(older)
    yield gnmi.SubscribeResponse(update=self.past[-1])
    yield gnmi.SubscribeResponse(sync_response=True)
    yield from (gnmi.SubscribeResponse(update=it) for it in iter(later.get, None))


GnmiSwitch.subscribe = subscribe; b = GnmiSwitch(b.past)
proxy([{"name": "b", "gnmi": b.address}], gnmi_delay_ms=50, wait=False)
need(until(lambda: RACK in routes_of("b"), 30), "no resync"); time.sleep(4)
print(len(b.streams), "subscriptions. The switch has group 1 (to-a), and the record", routes_of("b")[RACK])
y = gate(rule("a", RACK, ["to-b"]))
print("a sends the rack to b, which sends it to a:", brief(y))
verdict(routes_of("b")[RACK] != {"group": "default group 1"}, "the record has the outdated route")
