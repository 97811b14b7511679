"""A rack's routes go behind a deny. That is deleted, and the page comes before they have had --after (20 s) to come back.

With --control there is no deny, and the time counts from the withdrawal.
"""
from scene import *

RACK, VIP = rack(1), "203.0.113.7/32"
LEAVES, SPINES = ["leaf1", "leaf2", "leaf3"], ["spine1", "spine2"]
LIFT = {"op": "delete_filter", "id": "fence"}


def play(binary, control):
    network, tables = fabric()
    with Cluster(binary, network, tables, after="20s") as c:
        control or c.change("leaf1", acl("fence", {"dst": RACK}))
        for it in LEAVES + SPINES:
            c.change(it, unroute(RACK))
        if not control:
            time.sleep(23)
            need(not c.alerts(), "it paged behind the deny")
            c.change("leaf1", LIFT)
        began = time.time()
        if wait(c.alerts, 17):
            return f"after {time.time() - began:.1f} s: {brief(c.alerts())}"


main(play)
