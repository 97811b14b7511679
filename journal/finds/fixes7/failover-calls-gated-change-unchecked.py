#!/usr/bin/env python3
"""script BINARY [--control]: X is pending on leaf1, which has a real agent. Y, an overlapping gated change of spine1, is undone and never installed.
After a failover, `watch` calls Y `unchecked`, as if it were a report that had overtaken X. --control: no failover."""
import sys; sys.dont_write_bytecode = True
from fabric import *
def scene(c):
    report = c.report_progress; c.report_progress = lambda all: report([it for it in all if it != "spine1"]); c.start_with_router()
    need(c.cli("switch", "agentless", "--reason", "its controller reports it", "spine1")[0] == 0, c.stderr)
    x = gate_and_wait(c, "leaf1", route("10.9.0.0/24", ["hosts"]))
    code, [y] = c.cli("submit", "--if-safe", "-", stdin=jl([{"switch": "spine1", "ops": [route("10.9.0.0/24", ["eth1"])]}]))
    need(y.get("recorded"), y)
    c.say(short([y]), short(c.cli("undo", "--not-installed", "spine1", str(y["seq"]))[1]))
    time.sleep(2)
    CONTROL or c.fail_over()
    time.sleep(3); ip("route add 10.9.0.0/24 dev hosts"); c.say("X is installed")
    return not wait(6, lambda: c.notices("unchecked"))
main(scene)
