"""0.2 s after a subscription's first reading, the switch makes a loop for 400 ms and tells of both changes at once, with exact timestamps.
--control: 2 s after it."""
from rig import *
up(TRIANGLE, [rule("b", RACK, ["to-a"]), rule("c", RACK, ["hosts"])])
plain = GnmiSwitch.subscribe
def flap():
    time.sleep(2 if CONTROL else 0.2)
    for group in (1, 2): a.send(aft_route(RACK, group)); time.sleep(0.4)
def subscribe(self, requests, context):
    for it in plain(self, requests, context):
        if it.sync_response: threading.Thread(target=flap, daemon=True).start()
        yield it
GnmiSwitch.subscribe = subscribe
a = aft_switch(["to-b", "to-c", "hosts"], {RACK: "to-c"})
proxy([{"name": "a", "gnmi": a.address}])
found = until(lambda: any("loop" in kinds(it) for it in watched()), 10)
print(*map(brief, watched()), sep="\n")
verdict(not found and "unchecked" not in json.dumps(watched()), "a loop of 400 ms is never told of")
