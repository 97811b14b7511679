"""b is followed by gNMI, and serves two subscriptions at a time. It is busy at the start: a route changes during each of the first two readings, which is stamped as it is sent.
The proxy never closes a subscription that it has dropped. So its new third reading is refused, it drops the good one too, and b is unmodelled for good.
--control: b serves any number."""
from rig import *

OTHER = "10.9.0.0/24"


class Busy(GnmiSwitch):
    open, count = 0, 0

    def subscribe(self, requests, context):
        self.count += 1
        time.sleep(.1)  # A subscription that has just been cancelled is gone by now.
        if self.open >= 2 and not CONTROL:
            context.abort(grpc.StatusCode.RESOURCE_EXHAUSTED, "too many subscriptions")
        self.open += 1
        context.add_callback(lambda: setattr(self, "open", self.open - 1))
        is_first = True
        for it in super().subscribe(requests, context):
            if is_first and not it.sync_response:
                if it.update.prefix.elem[-1].key.get("prefix") == RACK and len(self.streams) <= 2:
                    self.send(aft_route(OTHER, 1 + len(self.streams) % 2))
                time.sleep(.005)
                it.update.timestamp = time.time_ns()
            is_first &= not it.sync_response
            yield it


up(TRIANGLE, [rule("a", RACK, ["to-c"])] + [rule(s, p, ["hosts"]) for s, p in (("c", RACK), ("c", OTHER), ("a", OTHER))])
ports = ["to-a", "to-c", "hosts"]
b = Busy([oper_status(it, "UP") for it in ports] + [it for n, p in enumerate(ports, 1) for it in aft_group(n, p)] + [aft_route(RACK, 2), aft_route(OTHER, 1)])
proxy([{"name": "b", "gnmi": b.address}], gnmi_delay_ms=200, wait=False)
time.sleep(4)
before, unknown = b.count, 0
for _ in range(12):
    unknown += any(it["op"] == "set_unmodelled" for it in recorded("b"))
    time.sleep(.5)
print(f"{b.count - before} more subscriptions in 12 looks, and b was unmodelled in {unknown}. {b.open} are open")
verdict(b.count - before > 2, "the proxy's dropped subscriptions keep it out")
