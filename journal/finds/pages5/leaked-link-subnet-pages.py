"""A link's subnet goes, and pages as critical for good in a VRF that leaks into the link's VRF.

With --expect the changes expect the loss in the link's own VRF. With --control there is no leak.
"""
from scene import *

RACK, VIP = rack(1), "203.0.113.7/32"
LEAVES, SPINES = ["leaf1", "leaf2", "leaf3"], ["spine1", "spine2"]


def play(binary, control):
    network, tables = fabric()
    network["vrfs"], link = ["default", "blue"], "10.9.0.0/31"
    for it in LEAVES:
        tables[it].append(route("10.0.0.0/8", {"lookup": "default"} if it == "leaf1" and not control else "deny", "blue"))
    for it in ["leaf1", "spine1"]:
        tables[it] += [route(link, "deliver"), {"op": "set_local", "id": "link", "dst": link, "link": True}]
    expected = [{"kind": "black_hole", "match": {"vrf": "default", "dst": link}}] * ("--expect" in sys.argv)
    with Cluster(binary, network, tables) as c:
        need(not wait(c.alerts, 4), "the base pages")
        for it in ["leaf1", "spine1"]:
            c.change(it, unroute(link), expect=expected)
        time.sleep(15)
        if c.alerts():
            return f"a link's own subnet pages: {brief(c.alerts())}"


main(play)
