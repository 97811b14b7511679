"""A rack admits only its uplinks. The other switches withdraw it behind its maintenance deny. That is deleted, and nothing pages.

With --control the deny is deleted 15 s before they do. With --brief it is deleted just before, which is silent too
unless a sweep falls in between.
"""
from scene import *

RACK, VIP = rack(1), "203.0.113.7/32"
LEAVES, SPINES = ["leaf1", "leaf2", "leaf3"], ["spine1", "spine2"]
FIREWALL = [acl("web", {"dport": 443}, "permit", 20, ports=["up1", "up2"]), acl("rest", {"dst": RACK})]
LIFT = {"op": "delete_filter", "id": "fence"}


def play(binary, control):
    network, tables = fabric()
    tables["leaf1"] += FIREWALL
    with Cluster(binary, network, tables) as c:
        c.change("leaf1", acl("fence", {"dst": RACK}, priority=50))
        is_lifted_first = control or "--brief" in sys.argv
        is_lifted_first and c.change("leaf1", LIFT)
        time.sleep(15 * control)
        for it in SPINES + LEAVES[1:]:
            c.change(it, unroute(RACK))
        is_lifted_first or c.change("leaf1", LIFT)
        time.sleep(28)
        if not c.pages_for(RACK, None):
            return f"{RACK} worked, nobody retired it, and it is lost; alerts: {brief(c.alerts())}, faults: {len(c.ask('faults'))}"


main(play)
