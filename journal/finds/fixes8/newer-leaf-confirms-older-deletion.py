"""b is followed by gNMI. Its first two subscriptions each get, after their reading, an older deletion of the rack's route, which b has.
Then one leaf of that route changes. The proxy takes that to explain the deletion, and so the route stays unmodelled for good.
--control: no leaf changes."""
from rig import *

up(TRIANGLE, [rule("a", RACK, ["to-c"]), rule("c", RACK, ["hosts"]), rule("c", "0.0.0.0/0", ["hosts"]), rule("a", "0.0.0.0/0", ["to-c"])])
older = aft_route(RACK, None)
b = aft_switch(["to-a", "to-c", "hosts"], {RACK: "to-a", "0.0.0.0/0": "to-c"})


def overtake():
    for number in (0, 1):
        while len(b.streams) <= number: time.sleep(.005)
        b.streams[number].put(older)
    time.sleep(.7)
    CONTROL or b.send(notification(AFTS + ["ipv4-unicast", ("ipv4-entry", "prefix", RACK)], {"state/origin-protocol": "BGP"}, atomic=False))


threading.Thread(target=overtake, daemon=True).start()
proxy([{"name": "b", "gnmi": b.address}], gnmi_delay_ms=500, wait=False)
time.sleep(12)
print(len(b.streams), "subscriptions. blind:", blind(), "record:", *recorded("b"), sep="\n")
y = gate(rule("a", RACK, ["to-b"]))
print("a sends the rack to b, which sends it to a:", brief(y))
verdict(y["result"] != "unsafe", "the record still lacks the route")
