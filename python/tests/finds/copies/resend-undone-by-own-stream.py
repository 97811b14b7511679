"""A gated line that its own stream has undone is `safe` when it is sent again alone.

A controller keeps one `submit --if-safe -` open. On it, a is pointed at b, that is taken back,
and b is pointed at a. The first line is then sent again, alone. Installing it makes a loop, so
it must have `undone`. The control sends each line by a call of its own.
"""

import json

from scene import as_lines, main, need, out, route

NETWORK = {
    "switches": [{"name": "a", "edge_ports": ["h"]}, {"name": "b", "edge_ports": ["h"]}],
    "links": [["a", "x", "b", "x"]],
}
DST = "10.1.0.0/24"
BASE = [{"switch": it, "ops": [route(DST, out("h"))]} for it in "ab"]
LINES = [
    {"switch": "a", "seq": 1, "ops": [route(DST, out("x"))]},
    {"switch": "a", "seq": 2, "ops": [route(DST, out("h"))]},
    {"switch": "b", "seq": 1, "after": {"a": 2}, "ops": [route(DST, out("x"))]},
]


def play(cluster, control):
    def gate(lines):
        return cluster.run("submit", "--json", "--if-safe", "-", text=as_lines(lines))

    cluster.open(NETWORK, BASE)
    for lines in [[it] for it in LINES] if control else [LINES]:
        need(gate(lines).returncode == 0, "a line didn't pass")
    again = gate(LINES[:1])
    verdict = json.loads(again.stdout)
    if verdict.get("undone"):
        return None
    return f"it exits with {again.returncode}, and gets {verdict}"


main(play)
