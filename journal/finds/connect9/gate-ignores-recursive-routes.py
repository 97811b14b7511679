"""a's route to the rack has c's loopback as its next hop, which the switch resolves through its route to that. A gated change moves
the loopback's route to b. It is `safe` and clear, but the rack's route goes with it, and loops. --control gives the rack a next hop of its own."""
from scene import *
LOOPBACK = "10.255.0.3/32"
up(TRIANGLE, [rule("b", RACK, ["to-a"]), rule("b", LOOPBACK, ["to-c"]), rule("c", RACK, ["hosts"]), rule("c", LOOPBACK, "deliver")])
hop = {"interface-ref/state/interface": "to-c"} if CONTROL else {"state/ip-address": LOOPBACK[:-3]}
recursive = [notification(AFTS + ["next-hops", ("next-hop", "index", 9)], {"state/index": 9, **hop}), aft_group(9, None)[1], aft_route(RACK, 9)]
a = aft_switch(["to-b", "to-c", "hosts"], {LOOPBACK: "to-c"}, recursive)
proxy([{"name": "a", "gnmi": a.address}], gnmi_delay_ms=200)
need(until(lambda: run("audit")[0] == 0, 10), "not clean")
v = run("submit", "--if-safe", lines=[rule("a", LOOPBACK, ["to-b"])])[1][0]; print("the gate:", brief(v))
need(v.get("recorded") or not CONTROL, "turned down")
if not v.get("recorded"): verdict(False, "")
need(run("wait", "a", v["seq"])[0] == 0, "not clear")
a.send(aft_route(LOOPBACK, 1))  # Installed just as it was written.
run("confirm", "a", v["seq"])
loops = until(lambda: [it for it in run("audit")[1] if it.get("kind") == "loop"], 8)
print("audit:", json.dumps(loops)[:300])
verdict(loops, "a change that was safe and clear makes the rack loop")
