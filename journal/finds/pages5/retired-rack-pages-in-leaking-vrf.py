"""A lost rack is retired by an expect on its own switch, and goes on paging in a VRF that leaks to it.

With --control there is no leak.
"""
from scene import *

RACK, VIP = rack(1), "203.0.113.7/32"
LEAVES, SPINES = ["leaf1", "leaf2", "leaf3"], ["spine1", "spine2"]


def play(binary, control):
    network, tables = fabric()
    network["vrfs"] = ["default", "blue"]
    for it in LEAVES:
        tables[it].append(route("10.1.0.0/16", "deny" if control else {"lookup": "default"}, "blue"))
    with Cluster(binary, network, tables) as c:
        c.change("leaf1", port("h1", False))
        need(wait(lambda: c.pages_for(RACK), 15), "the outage didn't page")
        for it in SPINES + LEAVES[1:]:
            c.change(it, unroute(RACK))
        c.change("leaf1", unroute(RACK), expect=expect(RACK))
        time.sleep(15)
        if c.alerts():
            return f"a retired prefix pages: {brief(c.alerts())}"


main(play)
