"""A VIP's switch null-routes 20 sources. Its server has an outage and comes back, and the VIP stays critical as "lost".

With --control it null-routes 2.
"""
from scene import *

RACK, VIP = rack(1), "203.0.113.7/32"
LEAVES, SPINES = ["leaf1", "leaf2", "leaf3"], ["spine1", "spine2"]


def play(binary, control):
    network, tables = fabric()
    tables["leaf2"].append(route(VIP, {"set": {"dst": "10.1.1.9"}}))
    others = ["leaf1", "leaf3"] + SPINES
    for it in others:
        tables[it].append(route(VIP, ["d2"] if it in SPINES else ["up1", "up2"]))
    sources = [f"{20 + n * 5}.{n * 7}.3.{n}" for n in range(2 if control else 20)]
    tables["leaf2"] += [acl(it, {"dst": VIP, "src": it}, "discard") for it in sources]
    with Cluster(binary, network, tables) as c:
        time.sleep(5)
        need(not c.pages_for(VIP), "it is critical from the start")
        c.change("leaf1", port("h1", False))
        need(wait(lambda: c.pages_for(VIP), 15), "the outage didn't page")
        time.sleep(3)
        c.change("leaf1", port("h1", True))
        time.sleep(25)
        if c.pages_for(VIP):
            return f"the tables are the base's again: {brief(c.pages_for(VIP))}"


main(play)
