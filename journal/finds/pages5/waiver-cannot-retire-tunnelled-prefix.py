"""A waiver of just a lost tunnelled prefix doesn't retire it, if it had a longer route inside and its tunnel's end failed first.

With --control it has no longer route.
"""
from scene import *

RACK, VIP = rack(1), "203.0.113.7/32"
LEAVES, SPINES = ["leaf1", "leaf2", "leaf3"], ["spine1", "spine2"]


def play(binary, control):
    network, tables = fabric()
    lost = "172.17.0.0/16"
    for it in LEAVES:
        tables[it] += [route(lost, {"encap": {"type": "vxlan", "dst": "10.1.1.9"}})] + [route("172.17.5.0/24", "deny")] * (not control)
    with Cluster(binary, network, tables) as c:
        c.change("leaf1", port("h1", False))
        time.sleep(5)
        for it in LEAVES:
            c.change(it, unroute(lost))
        c.change("leaf1", port("h1", True))
        time.sleep(5)
        need(c.pages_for("172.17."), "the loss doesn't page")
        c.waive({"dst": lost}, "3s")
        time.sleep(13)
        if c.alerts():
            return f"it pages again after its own waiver: {brief(c.alerts())}"


main(play)
