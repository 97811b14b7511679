"""A tunnelled prefix is lost everywhere, and nothing pages, because another switch has a docker0 around it.

With --control docker0 has other addresses.
"""
from scene import *

RACK, VIP = rack(1), "203.0.113.7/32"
LEAVES, SPINES = ["leaf1", "leaf2", "leaf3"], ["spine1", "spine2"]


def play(binary, control):
    network, tables = fabric()
    lost, bridge = "172.17.5.0/24", "172.18.0.0/16" if control else "172.17.0.0/16"
    tables["leaf3"] += [route(bridge, "deliver"), {"op": "set_local", "id": "bridge docker0", "dst": bridge, "link": True}]
    for it in LEAVES:
        tables[it].append(route(lost, {"encap": {"type": "vxlan", "dst": "10.1.1.9"}}))
    with Cluster(binary, network, tables) as c:
        need(c.ask("faults") == [], "the base has faults")
        need("unsafe" in [c.change(it, unroute(lost))["result"] for it in LEAVES], "the loss isn't unsafe")
        time.sleep(15)
        if not c.pages_for(lost, None):
            return f"{lost} is lost; alerts: {brief(c.alerts())}, faults: {len(c.ask('faults'))}"


main(play)
