#!/usr/bin/env python3
"""A gated resync ends a blind spot for good, although its install fails and it is undone. The gate then passes a real loop.

leaf1 has a subnet, drops it, and that report is lost by a restore (with --refused: is refused as malformed, and no node fails).
A controller gates a resync for leaf1, and waits. The install fails, so it runs `undo`, as docs/gate.md says. The record is back at the tables
that weren't known, so leaf1 must be blind again. --control gates no resync."""
from scene import *
REFUSED = "--refused" in sys.argv


def scene(c):
    tables = lambda switch: [{"op": "clear"}] + [op for it in fabric_base() if it["switch"] == switch for op in it["ops"]]
    gate = lambda line: c.cli("submit", "--if-safe", "-", stdin=json.dumps(line))[1][0]
    blind = lambda: [it["switch"] for it in c.status()["blind_spots"]]
    subnet = route("10.9.0.0/24", ["hosts"])
    c.start(); c.change("leaf1", subnet)
    if REFUSED:
        c.change("leaf1", unroute("10.9.0.0/24"), typo=1)
    else:
        backup(c); c.change("leaf1", unroute("10.9.0.0/24")); time.sleep(1); restore(c)
        for it in SWITCHES[1:]:
            need(c.cli("submit", "-", stdin=json.dumps({"switch": it, "seq": 1, "resync": True, "ops": tables(it)}))[0] == 0, c.stderr)
    need(blind() == ["leaf1"], "leaf1 isn't the blind spot")
    if not CONTROL:
        verdict = gate({"switch": "leaf1", "resync": True, "ops": tables("leaf1") + [subnet]}); c.say("the gated resync:", verdict)
        if verdict.get("recorded"):
            c.say(c.cli("wait", "leaf1", str(verdict["seq"]))); c.say("undo:", c.cli("undo", "leaf1", str(verdict["seq"])))
    c.say("blind:", blind())
    verdict = gate({"switch": "spine1", "ops": [route("10.9.0.0/24", ["eth1"])]}); c.say("a route to the dropped subnet:", str(verdict)[:150])
    return not verdict.get("recorded")


main(scene)
