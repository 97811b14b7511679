"""One expected change shuts a leaf's host port and its uplinks. The uplinks come back first, and the rack pages.

Every change expects every black hole. With --control the host port is shut by a change of its own.
"""
from scene import *

RACK, VIP = rack(1), "203.0.113.7/32"
LEAVES, SPINES = ["leaf1", "leaf2", "leaf3"], ["spine1", "spine2"]


def play(binary, control):
    network, tables = fabric()
    with Cluster(binary, network, tables) as c:
        shuts = [[port("h1", False)], [port("up1", False), port("up2", False)]]
        for ops in shuts if control else [sum(shuts, [])]:
            need(c.change("leaf1", *ops, expect=expect()).get("expected"), "the shut isn't expected")
        time.sleep(4)
        need(not c.alerts(), "the shut paged")
        c.change("leaf1", port("up1", True), port("up2", True), expect=expect())
        if wait(c.alerts, 25):
            return f"a port that is down on purpose pages: {brief(c.alerts())}"


main(play)
