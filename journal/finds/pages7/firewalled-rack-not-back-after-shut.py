"""A rack admits only its uplinks. Its port is shut on purpose, and the others withdraw it. The port comes back, the routes don't, and nothing pages.

With --uplinks those are shut instead. With --control it has no firewall.
"""
from scene import *

RACK, VIP = rack(1), "203.0.113.7/32"
LEAVES, SPINES = ["leaf1", "leaf2", "leaf3"], ["spine1", "spine2"]
FIREWALL = [acl("web", {"dport": 443}, "permit", 20, ports=["up1", "up2"]), acl("rest", {"dst": RACK})]


def play(binary, control):
    network, tables = fabric()
    tables["leaf1"] += [] if control else FIREWALL
    with Cluster(binary, network, tables) as c:
        ports = ["up1", "up2"] if "--uplinks" in sys.argv else ["h1"]
        c.change("leaf1", *[port(it, False) for it in ports], expect=expect())
        for it in SPINES + LEAVES[1:]:
            c.change(it, unroute(RACK))
        time.sleep(4)
        c.change("leaf1", *[port(it, True) for it in ports])
        time.sleep(28)
        if not c.pages_for(RACK, None):
            return f"{RACK} worked, nobody retired it, and it is lost; alerts: {brief(c.alerts())}, faults: {len(c.ask('faults'))}"


main(play)
