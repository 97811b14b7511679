"""`plan` puts two changes in one round, although one of its orders harms a blind switch's
packets.

leaf1 is blind, and has moved the subnet to `mid`, which no known switch uses. The file gives
`far` a route, and then points `mid` at `far`. Only that order is checked against blind spots,
but a round may be installed in any order. In the control leaf1's report is recorded, and the
plan has two rounds.
"""

import json

from scene import as_lines, main, need, out, route

NETWORK = {
    "switches": [
        {"name": "leaf1", "edge_ports": ["h"]},
        {"name": "leaf2", "edge_ports": ["h"]},
        {"name": "mid", "transit": True},
        {"name": "far", "transit": True},
    ],
    "links": [
        ["leaf1", "leaf2", "leaf2", "leaf1"],
        ["leaf1", "mid", "mid", "leaf1"],
        ["mid", "leaf2", "leaf2", "mid"],
        ["mid", "far", "far", "mid"],
        ["far", "leaf2", "leaf2", "far"],
    ],
}
DST = "10.1.2.0/24"
BASE = [
    {"switch": switch, "ops": [route(DST, out(port))]}
    for switch, port in [("leaf1", "leaf2"), ("mid", "leaf2"), ("leaf2", "h")]
]
FILE = [
    {"switch": "far", "ops": [route(DST, out("leaf2"))]},
    {"switch": "mid", "ops": [route(DST, out("far"))]},
]


def play(cluster, control):
    cluster.open(NETWORK, BASE)
    typo = [] if control else [route("10.9.0.0/99", out("mid"))]
    report = cluster.report("leaf1", 1, route(DST, out("mid")), *typo)
    need(report["result"] == ("safe" if control else "refused"), report)

    planned = cluster.run("plan", "--json", "-", text=as_lines(FILE))
    if planned.returncode == 3:
        return None
    need(planned.returncode == 0, planned.stderr)
    plan = {it["switch"]: it for it in map(json.loads, planned.stdout.splitlines())}
    if plan["mid"].get("after"):
        return None
    tried = cluster.ask("changes", [plan["mid"]], dry_run=True)[0]
    cluster.report("leaf1", 1, route(DST, out("mid")))
    truth = cluster.ask("changes", [plan["mid"]])[0]
    need(truth["result"] == "unsafe", truth)
    return f"{planned.stderr.splitlines()[0]}, but mid's change alone gets {tried}, and is {truth}"


main(play)
