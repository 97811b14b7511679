"""A rack behind a firewall is lost everywhere, and nothing pages, if its own switch withdraws it last.

leaf1 permits HTTPS from its uplinks to its rack, and denies the rest. Every switch withdraws the prefix, with no expect.
With --control leaf1 is first.
"""
from scene import *

RACK, VIP = rack(1), "203.0.113.7/32"
LEAVES, SPINES = ["leaf1", "leaf2", "leaf3"], ["spine1", "spine2"]


def play(binary, control):
    network, tables = fabric()
    tables["leaf1"] += [acl("web", {"dport": 443}, "permit", 20, ports=["up1", "up2"]), acl("rest", {"dst": RACK})]
    with Cluster(binary, network, tables) as c:
        need(c.ask("faults") == [], "the base has faults")
        results = [c.change(it, unroute(RACK))["result"] for it in ["leaf1"] * control + SPINES + LEAVES[1:]]
        need("unsafe" in results, "the loss isn't unsafe")
        if not control:
            c.change("leaf1", unroute(RACK))
        time.sleep(15)
        if not c.pages_for(RACK):
            return f"{RACK} is lost everywhere; alerts: {brief(c.alerts())}, faults: {len(c.ask('faults'))}"


main(play)
