#!/usr/bin/env python3
"""script BINARY [--control]: as record6's untimed-report-overtakes-install-unseen, but the agentless spine1 reports the change as a rollback (default: with the `meta` that
gate.md asks for), or with RESYNC=1 as a whole table. leaf1 installs its gated subnet 3 s late, so it loops for 3 s. `watch` says nothing. The control's report is a plain one."""
import sys; sys.dont_write_bytecode = True
from fabric import *
def scene(c):
    report = c.report_progress; c.report_progress = lambda all: report([it for it in all if it != "spine1"]); c.start_with_router()
    need(c.cli("switch", "agentless", "--reason", "its controller reports it", "spine1")[0] == 0, c.stderr)
    towards = route("10.9.0.0/24", ["eth1"])
    c.change("spine1", towards); c.change("spine1", unroute("10.9.0.0/24")); time.sleep(1)
    gate_and_wait(c, "leaf1", route("10.9.0.0/24", ["hosts"])); time.sleep(.5)
    table = [op for it in fabric_base() if it["switch"] == "spine1" for op in it["ops"]]
    if CONTROL: verdict = c.change("spine1", towards)
    elif os.environ.get("RESYNC"): verdict = c.change("spine1", {"op": "clear"}, *table, towards, resync=True)
    else: verdict = c.change("spine1", towards, meta={"undoes": 2, "overtaken": 0})
    time.sleep(3); ip("route add 10.9.0.0/24 dev hosts"); c.say("installed")
    return wait(10, lambda: any(it["position"] >= verdict["position"] and (it.get("unchecked") or it.get("violations") or it.get("result") == "unknown") for it in c.watched))
main(scene)
