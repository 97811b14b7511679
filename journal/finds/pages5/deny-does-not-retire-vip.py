"""A VIP whose translation is replaced by a deny during its server's outage isn't retired. It pages for good when its routes go.

With --control the server is back before the deny.
"""
from scene import *

RACK, VIP = rack(1), "203.0.113.7/32"
LEAVES, SPINES = ["leaf1", "leaf2", "leaf3"], ["spine1", "spine2"]


def play(binary, control):
    network, tables = fabric()
    tables["leaf2"].append(route(VIP, {"set": {"dst": "10.1.1.9"}}))
    others = ["leaf1", "leaf3"] + SPINES
    for it in others:
        tables[it].append(route(VIP, ["d2"] if it in SPINES else ["up1", "up2"]))
    with Cluster(binary, network, tables) as c:
        c.change("leaf1", port("h1", False))
        need(wait(lambda: c.pages_for(RACK), 15), "the outage didn't page")
        for it in [("leaf2", route(VIP, "deny")), ("leaf1", port("h1", True))][::-1 if control else 1]:
            c.change(*it)
            time.sleep(4)
        need(wait(lambda: not c.alerts(), 15), "the alert didn't end")
        for it in others:
            need(c.change(it, unroute(VIP))["result"] == "safe", "a withdrawal isn't safe")
        time.sleep(12)
        if c.alerts():
            return f"a retired address pages after safe changes: {brief(c.alerts())}"


main(play)
