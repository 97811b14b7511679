"""The gate records a black hole for packets that a blind switch sends through a tunnel.

leaf1 has moved a tenant's subnet from a tunnel to leaf2 to one to `border`, and its report was
refused. A gated change then discards half of that subnet at `border`. The spine has no tenant
routes, so no bare packet from leaf1's link gets there. In the control leaf1's report is
recorded.
"""

from scene import main, need, out, route

NETWORK = {
    "vrfs": ["default", "red"],
    "switches": [
        {"name": "leaf1", "edge_ports": ["h"]},
        {"name": "leaf2", "edge_ports": ["h"]},
        {"name": "border", "transit": True},
        {"name": "spine", "transit": True},
    ],
    "links": [
        ["leaf1", "up", "spine", "d1"],
        ["leaf2", "up", "spine", "d2"],
        ["border", "up", "spine", "d3"],
    ],
}
LEAF2, BORDER, TENANT = "10.255.0.2", "10.255.0.3", "192.168.2.0/24"


def tunnel(end):
    return route(TENANT, {"encap": {"type": "vxlan", "dst": end}}, "red")


def via(port, *ends):
    return [route(it, out(port)) for it in ends]


BASE = [
    {"switch": "leaf1", "ops": [*via("up", LEAF2, BORDER), tunnel(LEAF2)]},
    {"switch": "spine", "ops": via("d2", LEAF2) + via("d3", BORDER)},
    {"switch": "border", "ops": [*via("up", LEAF2), route(BORDER, "decap"), tunnel(LEAF2)]},
    {
        "switch": "leaf2",
        "ops": [*via("up", BORDER), route(LEAF2, "decap"), route(TENANT, out("h"), "red")],
    },
]


def play(cluster, control):
    cluster.open(NETWORK, BASE)
    typo = [] if control else via("up", "10.9.0.0/99")
    report = cluster.report("leaf1", 1, tunnel(BORDER), *typo)
    need(report["result"] == ("safe" if control else "refused"), report)

    null = {"switch": "border", "seq": 1, "ops": [route("192.168.2.0/25", "discard", "red")]}
    gated = cluster.ask("changes", [null], if_safe=True)[0]
    if not gated.get("recorded"):
        return None
    truth = cluster.report("leaf1", 1, tunnel(BORDER))
    need(truth["result"] == "unsafe", truth)
    return f"the gate said {gated}, and leaf1's report shows {truth['violations']}"


main(play)
