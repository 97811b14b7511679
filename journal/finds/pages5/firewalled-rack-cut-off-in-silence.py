"""Both spines null-route a rack that is behind a firewall. All its traffic is lost, and the alert ends.

leaf1 permits HTTPS from its uplinks to its rack, and denies the rest. The first null route pages. The second resolves that.
With --control the permit is on all ports.
"""
from scene import *


def play(binary, control):
    network, tables = fabric()
    ports = {} if control else {"ports": ["up1", "up2"]}
    tables["leaf1"] += [acl("web", {"dport": 443}, "permit", 20, **ports), acl("rest", {"dst": rack(1)})]
    with Cluster(binary, network, tables) as c:
        need(c.ask("faults") == [], "the base has faults")
        c.change("spine1", route(rack(1), "discard"))
        need(wait(lambda: c.pages_for(rack(1)), 15), "half an outage didn't page")
        print(c.change("spine2", route(rack(1), "discard"))["result"])
        time.sleep(15)
        if not c.pages_for(rack(1)):
            return f"{rack(1)} gets no traffic; alerts: {brief(c.alerts())}, faults: {len(c.ask('faults'))}"


main(play)
