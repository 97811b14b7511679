"""A rack's routes go behind a deny, which is then deleted. Nothing pages if the leaf's ACL ends in the usual deny-all, below a permit.

With --egress it has a deny of 10/8 on another port instead. With --control it has only the permit.
"""
from scene import *

RACK, VIP = rack(1), "203.0.113.7/32"
LEAVES, SPINES = ["leaf1", "leaf2", "leaf3"], ["spine1", "spine2"]
LIFT = {"op": "delete_filter", "id": "fence"}


def play(binary, control):
    network, tables = fabric()
    tables["leaf1"].append(acl("ours", {"dst": "10.0.0.0/8"}, "permit", 5))
    if not control:
        egress = acl("private", {"dst": "10.0.0.0/8"}, stage="out", ports=["h2"])
        tables["leaf1"].append(egress if "--egress" in sys.argv else acl("rest", {}, priority=0))
    with Cluster(binary, network, tables) as c:
        c.change("leaf1", acl("fence", {"dst": RACK}))
        for it in LEAVES + SPINES:
            c.change(it, unroute(RACK))
        c.change("leaf1", LIFT)
        time.sleep(28)
        if not c.pages_for(RACK, None):
            return f"{RACK} worked, nobody retired it, and it is lost; alerts: {brief(c.alerts())}, faults: {len(c.ask('faults'))}"


main(play)
