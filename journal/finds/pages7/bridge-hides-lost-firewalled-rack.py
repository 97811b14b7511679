"""A rack admits only its uplinks, and another switch has a docker0 around it. The others withdraw the rack, and nothing pages.

With --control docker0 has other addresses.
"""
from scene import *

RACK, VIP = rack(1), "203.0.113.7/32"
LEAVES, SPINES = ["leaf1", "leaf2", "leaf3"], ["spine1", "spine2"]
FIREWALL = [acl("web", {"dport": 443}, "permit", 20, ports=["up1", "up2"]), acl("rest", {"dst": RACK})]


def play(binary, control):
    network, tables = fabric()
    bridge = "10.2.0.0/16" if control else "10.1.0.0/16"
    tables["leaf1"] += FIREWALL
    tables["leaf3"] += [route(bridge, "deliver"), {"op": "set_local", "id": "bridge docker0", "dst": bridge, "link": True}]
    with Cluster(binary, network, tables) as c:
        need("unsafe" in [c.change(it, unroute(RACK))["result"] for it in SPINES + LEAVES[1:]], "the loss isn't unsafe")
        time.sleep(28)
        if not c.pages_for(RACK, None):
            return f"{RACK} worked, nobody retired it, and it is lost; alerts: {brief(c.alerts())}, faults: {len(c.ask('faults'))}"


main(play)
