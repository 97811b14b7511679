"""A leaf whose rack admits only its uplinks has those shut on purpose. While they are down, its rack's routes are withdrawn, its own too.
Every verdict is `safe`, but a critical page fires. --control leaves the leaf its route. With --own only that one goes."""
from scene import *
R = rack(1)


def play(binary, control):
    network, tables = fabric()
    tables["leaf1"] += [acl("web", {"dport": 443}, "permit", 20, ports=["up1", "up2"]), acl("rest", {"dst": R})]
    with Cluster(binary, network, tables) as c:
        c.change("leaf1", port("up1", False), port("up2", False), expect=expect())
        time.sleep(3)
        for it in ["spine1", "spine2", "leaf2", "leaf3"] * ("--own" not in sys.argv) + ["leaf1"] * (not control):
            need(c.change(it, unroute(R))["result"] == "safe", "not safe")
        if wait(lambda: c.pages_for(R), 30):
            time.sleep(15)
            print('it paged')
        return brief(c.pages_for(R))


main(play)
