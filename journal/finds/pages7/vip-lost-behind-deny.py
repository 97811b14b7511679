"""A VIP's routes go while its own switch denies it. The deny is deleted, and nothing pages.

With --control the deny is deleted first.
"""
from scene import *

RACK, VIP = rack(1), "203.0.113.7/32"
LEAVES, SPINES = ["leaf1", "leaf2", "leaf3"], ["spine1", "spine2"]
LIFT = {"op": "delete_filter", "id": "fence"}


def play(binary, control):
    network, tables = fabric()
    tables["leaf2"].append(route(VIP, {"set": {"dst": "10.1.1.9"}}))
    others = ["leaf1", "leaf3"] + SPINES
    for it in others:
        tables[it].append(route(VIP, ["d2"] if it in SPINES else ["up1", "up2"]))
    with Cluster(binary, network, tables) as c:
        c.change("leaf2", acl("fence", {"dst": VIP}))
        control and c.change("leaf2", LIFT)
        for it in ["leaf2"] + others:
            c.change(it, unroute(VIP))
        control or c.change("leaf2", LIFT)
        time.sleep(28)
        if not c.pages_for(VIP, None):
            return f"{VIP} worked, nobody retired it, and it is lost; alerts: {brief(c.alerts())}, faults: {len(c.ask('faults'))}"


main(play)
