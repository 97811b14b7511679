"""A gated edit that is sent again under its attempt passes, although it has been undone.

A link is added through the gate, and taken out again. Both its ends then get routes over it,
which would loop. The first call is retried, and must not say `safe` and `recorded` with no
`undone`. The control retries under a new attempt.
"""

from scene import main, need, out, route

NETWORK = {"switches": [{"name": it, "edge_ports": ["h"]} for it in "ab"], "links": []}
DST = "10.1.0.0/24"
BASE = [{"switch": it, "ops": [route(DST, out("h"))]} for it in "ab"]


def edit(op):
    return [{"edits": [{"op": op, "link": ["a", "x", "b", "x"]}]}]


def play(cluster, control):
    cluster.open(NETWORK, BASE)
    first = cluster.ask("edits", edit("add_link"), if_safe=True, attempt=1)[0]
    need(first.get("recorded"), first)
    need(cluster.ask("edits", edit("remove_link"), attempt=2)[0]["position"], "it wasn't undone")
    for switch in "ab":
        cluster.report(switch, 1, route(DST, out("x", "h")))
    tried = cluster.ask("edits", edit("add_link"), dry_run=True)[0]
    need(tried["result"] == "unsafe", tried)

    again = cluster.ask("edits", edit("add_link"), if_safe=True, attempt=3 if control else 1)[0]
    if again.get("recorded") and not again.get("undone"):
        return f"the link would make a loop, but its retry gets {again}"
    return None


main(play)
