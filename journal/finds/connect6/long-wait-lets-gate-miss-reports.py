"""docs/proxy.md says to set `max_wait_ms` above twice `gnmi_delay_ms`. Then no switch is stale, and every timed report waits a second or two for its turn.

b (observed) is turned to a. 0.3 s later a (enforced) is turned to b, and the loop is forwarded. --control: the default longest wait.
With GNMI=1, b is itself the switch that is followed by gNMI.
"""
from rig import *

GNMI = os.environ.get("GNMI")
up(TRIANGLE, [rule("a", RACK, ["to-c"]), rule("b", RACK, ["to-c"]), rule("c", RACK, ["hosts"])], flags=[] if CONTROL else ["--max-wait-ms", 3000])
a, b = P4Switch(ROUTER, [route(RACK, 2)], device=1), P4Switch(ROUTER, [route(RACK, 2)], device=2)
told = aft_switch(["to-a", "to-c"], {RACK: "to-c"}) if GNMI else aft_switch(["hosts", "to-a", "to-b"], {RACK: "hosts"})
others = [{"name": "b", "gnmi": told.address}] if GNMI else [{"name": "c", "gnmi": told.address}, b.config("b", {1: "to-a", 2: "to-c"})]
proxy([a.config("a", {1: "to-b", 2: "to-c"}, mode="enforce"), *others], ROUTER_MAPPING)
time.sleep(4)
of_a, of_b = Controller(1), GNMI or Controller(2)
for turn in range(5):
    for port in (1, 2):
        told.send(aft_route(RACK, port)) if GNMI else need(of_b.write(MODIFY, route(RACK, port)) == "OK", "a write failed")
        time.sleep(0.3 if port == 1 else 3.1)
        if port == 1:
            print("a's write:", of_a.write(MODIFY, route(RACK, 1)), " blind:", blind())
            if a.has(route(RACK, 1)):
                verdict(True, "enforce forwarded a write that loops with one from 0.3 s before")
verdict(False, "")
