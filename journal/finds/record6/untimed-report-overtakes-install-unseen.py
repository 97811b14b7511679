#!/usr/bin/env python3
"""script BINARY [--control]: leaf1 has a real agent, and a gated subnet that it installs 3 s late. spine1 routes the subnet to leaf1 at once, whose default
route leads back: a real loop for 3 s. docs/agent.md says that if any switch does so, `watch` calls its change `unchecked`. It says nothing if the report has no
`time_us`, as from a switch that is declared `agentless`. The control's report has one."""
import sys; sys.dont_write_bytecode = True
from fabric import *
def scene(c):
    report = c.report_progress; c.report_progress = lambda all: report([it for it in all if CONTROL or it != "spine1"]); c.start_with_router()
    CONTROL or need(c.cli("switch", "agentless", "--reason", "its controller reports it", "spine1")[0] == 0, c.stderr)
    gate_and_wait(c, "leaf1", route("10.9.0.0/24", ["hosts"])); time.sleep(.5)
    at = c.change("spine1", route("10.9.0.0/24", ["eth1"]), timed=CONTROL)["position"]
    time.sleep(3); ip("route add 10.9.0.0/24 dev hosts"); c.say("installed")
    return wait(10, lambda: any(it["position"] >= at and (it.get("unchecked") or it.get("violations") or it.get("result") == "unknown") for it in c.watched))
main(scene)
