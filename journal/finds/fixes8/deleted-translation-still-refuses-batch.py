"""b translated an address to 10.1.2.7, and that route has been deleted. A ROLLBACK_ON_ERROR batch of two disjoint routes, one of which holds 10.1.2.7,
still gets UNIMPLEMENTED. --control: there never was a translation."""
from rig import *

VIP = "10.9.0.1/32"
nat = rule("b", VIP, ["to-c"] if CONTROL else {"set": {"dst": "10.1.2.7"}})
cluster(TRIANGLE, [rule("a", "0.0.0.0/0", ["to-c"]), rule("b", "0.0.0.0/0", ["to-c"]), rule("c", "0.0.0.0/0", ["hosts"]), nat])
gone = gate({"switch": "b", "ops": [{"op": "delete_route", "dst": VIP}]})
must("confirm", "b", gone["seq"])
a = P4Switch(ROUTER, [route("0.0.0.0/0", 2)])
proxy([a.config("a", {1: "to-b", 2: "to-c"})], ROUTER_MAPPING, late_write_ms=0, mode="enforce")
time.sleep(3)
codes = Controller().batch([(INSERT, route(RACK, 1)), (INSERT, route("10.7.0.0/24", 1))], atomicity=1)
verdict(codes != ["OK"] * 2, f"{codes}")
