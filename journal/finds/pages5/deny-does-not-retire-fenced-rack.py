"""A rack comes back behind an ACL, and its route is then replaced by a deny. That doesn't retire it, so it pages when its routes go.

With --control it comes back with no ACL.
"""
from scene import *

RACK, VIP = rack(1), "203.0.113.7/32"
LEAVES, SPINES = ["leaf1", "leaf2", "leaf3"], ["spine1", "spine2"]


def play(binary, control):
    network, tables = fabric()
    with Cluster(binary, network, tables) as c:
        c.change("leaf1", port("h1", False))
        need(wait(lambda: c.pages_for(RACK), 15), "the outage didn't page")
        c.change("leaf1", port("h1", True), *[acl("fence", {"dst": RACK})] * (not control))
        need(wait(lambda: not c.alerts(), 15), "the alert didn't end")
        c.change("leaf1", route(RACK, "deny"))
        for it in LEAVES[1:] + SPINES:
            need(c.change(it, unroute(RACK))["result"] == "safe", "a withdrawal isn't safe")
        time.sleep(12)
        if c.alerts():
            return f"a retired prefix pages after safe changes: {brief(c.alerts())}"


main(play)
