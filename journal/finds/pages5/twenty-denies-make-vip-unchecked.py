"""With 20 denied hosts in a server's ACL, a VIP that is withdrawn in the server's outage stops paging, and HopcheckUnchecked fires.

With --expected there is no outage: one expected withdrawal raises HopcheckUnchecked. With --control there are 2 denies.
"""
from scene import *

RACK, VIP = rack(1), "203.0.113.7/32"
LEAVES, SPINES = ["leaf1", "leaf2", "leaf3"], ["spine1", "spine2"]


def play(binary, control):
    network, tables = fabric()
    tables["leaf2"].append(route(VIP, {"set": {"dst": "10.1.1.9"}}))
    others = SPINES + ["leaf1", "leaf3"]
    for it in others:
        tables[it].append(route(VIP, ["d2"] if it in SPINES else ["up1", "up2"]))
    tables["leaf1"] += [acl(f"b{n}", {"src": f"{20 + n * 5}.{n * 7}.3.{n}"}) for n in range(2 if control else 20)]
    with Cluster(binary, network, tables) as c:
        if "--expected" in sys.argv:
            need(c.change("leaf2", unroute(VIP), expect=expect(VIP)).get("expected"), "it isn't expected")
            return wait(c.alerts, 12) and f"an expected withdrawal alerts: {brief(c.alerts())}"
        c.change("leaf1", port("h1", False))
        need(wait(lambda: c.pages_for(VIP), 15), "the outage didn't page")
        for it in ["leaf2"] + others:
            c.change(it, unroute(VIP))
        c.change("leaf1", port("h1", True))
        time.sleep(12)
        if not c.pages_for(VIP):
            return f"{VIP} is lost everywhere; alerts: {brief(c.alerts())}"


main(play)
