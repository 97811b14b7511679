"""One expected change shuts two links. The first comes back without its route, and nothing pages while the second is down.

With --control each link is shut by a change of its own.
"""
from scene import *

RACK, VIP = rack(1), "203.0.113.7/32"
LEAVES, SPINES = ["leaf1", "leaf2", "leaf3"], ["spine1", "spine2"]


def play(binary, control):
    network, tables = fabric()
    with Cluster(binary, network, tables) as c:
        shuts = [[port("d1", False)], [port("d2", False)]]
        for ops in shuts if control else [sum(shuts, [])]:
            c.change("spine1", *ops, expect=expect())
        c.change("spine1", unroute(RACK))
        time.sleep(4)
        c.change("spine1", port("d1", True), expect=expect(rack(2)))
        if not wait(lambda: c.pages_for(RACK, None), 30):
            return f"the link is back, and spine1 drops {RACK}; alerts: {brief(c.alerts())}"


main(play)
