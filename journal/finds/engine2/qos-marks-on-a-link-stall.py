"""A QoS policy on one link makes a trivial reroute take about a minute.

Three switches have one route each. The last marks DSCP on its link, by 200 destination ports, 200 source ports and 200 source subnets.
The first switch moves its route to a parallel link. By hand that is safe. The control binds the same policy to the edge port.
"""
from scene import *

EACH = 200


def play():
    network = {"switches": [{"name": x, "edge_ports": ["h"]} for x in "abc"], "links": [["a", "b", "b", "a"], ["a", "b2", "b", "a2"], ["b", "c", "c", "b"]]}
    matches = [m for i in range(EACH) for m in ({"dport": 1000 + i}, {"sport": 1000 + i}, {"src": f"10.9.{i}.0/24"})]
    policy = [acl(f"q{i}", i, m, {"set": {"dscp": 46}}, ports=["h" if CONTROL else "b"]) for i, m in enumerate(matches)]
    base = [on("a", route("10.0.0.0/24", ["b"])), on("b", route("10.0.0.0/24", ["c"])), on("c", route("10.0.0.0/24", ["h"]), *policy)]
    return stalls(network, base, on("a", route("10.0.0.0/24", ["b2"])), SAFE, on("b", route("10.7.0.0/24", ["h"])), patience=20)


main(play)
