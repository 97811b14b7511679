"""A rack admits only its uplinks. The other leaves withdraw it, then the spines, then its own leaf. Nothing pages.

With --control the spines are first, as in pages5's script.
"""
from scene import *

RACK, VIP = rack(1), "203.0.113.7/32"
LEAVES, SPINES = ["leaf1", "leaf2", "leaf3"], ["spine1", "spine2"]
FIREWALL = [acl("web", {"dport": 443}, "permit", 20, ports=["up1", "up2"]), acl("rest", {"dst": RACK})]


def play(binary, control):
    network, tables = fabric()
    tables["leaf1"] += FIREWALL
    with Cluster(binary, network, tables) as c:
        order = SPINES + LEAVES[1:] if control else LEAVES[1:] + SPINES
        need("unsafe" in [c.change(it, unroute(RACK))["result"] for it in order + ["leaf1"]], "the loss isn't unsafe")
        time.sleep(28)
        if not c.pages_for(RACK, None):
            return f"{RACK} worked, nobody retired it, and it is lost; alerts: {brief(c.alerts())}, faults: {len(c.ask('faults'))}"


main(play)
