"""A rack's routes go while a deny fences it. When the deny is deleted, it is lost everywhere, and nothing pages.

With --control the deny is deleted before the routes go.
"""
from scene import *

RACK, VIP = rack(1), "203.0.113.7/32"
LEAVES, SPINES = ["leaf1", "leaf2", "leaf3"], ["spine1", "spine2"]


def play(binary, control):
    network, tables = fabric()
    with Cluster(binary, network, tables) as c:
        lift = lambda: c.change("leaf1", {"op": "delete_filter", "id": "fence"})
        c.change("leaf1", acl("fence", {"dst": RACK}))
        control and lift()
        for it in LEAVES + SPINES:
            c.change(it, unroute(RACK))
        control or lift()
        time.sleep(15)
        if not c.pages_for(RACK, None):
            return f"{RACK} worked, nobody retired it, and it is lost everywhere with no alert"


main(play)
