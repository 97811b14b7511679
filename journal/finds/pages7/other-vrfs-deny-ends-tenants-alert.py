"""VRF blue loses a tunnelled prefix, which pages. The default VRF has other hosts at those addresses, and denies them. Blue's alert ends.

Blue has no leak: only red leaks to default. With --expect default's route is withdrawn with an expect for a /16. With --control red has no leak.
"""
from scene import *

RACK, VIP = rack(1), "203.0.113.7/32"
LEAVES, SPINES = ["leaf1", "leaf2", "leaf3"], ["spine1", "spine2"]


def play(binary, control):
    network, tables = fabric()
    network["vrfs"] = ["default", "blue", "red"]
    for it in LEAVES:
        tables[it].append(route("10.1.0.0/16", "deny" if control else {"lookup": "default"}, "red"))
        tables[it].append(route(RACK, {"encap": {"type": "vxlan", "dst": "10.1.3.9"}}, "blue"))
    with Cluster(binary, network, tables) as c:
        for it in LEAVES:
            c.change(it, unroute(RACK, "blue"))
        need(wait(lambda: c.pages_for(RACK), 20), "the outage didn't page")
        time.sleep(4)
        if "--expect" in sys.argv:
            c.change("leaf1", unroute(RACK), expect=expect("10.1.0.0/16"))
        else:
            need(c.change("leaf1", route(RACK, "deny"))["result"] == "safe", "the deny isn't safe")
        time.sleep(25)
        if not c.pages_for(RACK):
            return f"blue's {RACK} is still lost; alerts: {brief(c.alerts())}, faults: {len(c.ask('faults'))}"


main(play)
