#!/usr/bin/env python3
"""leaf1 reports a subnet with no time, and 30 ms later spine1 routes to it, with a time. That is safe. But the leader is
paused meanwhile, first briefly and then until another takes over, so both reports are read late.

--control pauses nothing.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "time3"))
from scene import *


def scene(c):
    c.start()
    c.watch()
    c.report_progress(["spine1", "spine2", "border"])
    time.sleep(3)
    for index, pause_s in enumerate([0.1, 0.1, 2, 2]):
        prefix, leader, threads = f"10.9.{index}.0/24", c.leader(), []
        if not CONTROL:
            c.kill(leader, signal.SIGSTOP)
        for switch, port, then_s in [("leaf1", "hosts", 0.03), ("spine1", "eth1", pause_s)]:
            threads.append(threading.Thread(target=c.change, args=(switch, route(prefix, [port])), kwargs={"timed": switch != "leaf1"}))
            threads[-1].start()
            time.sleep(then_s)
        c.kill(leader, signal.SIGCONT)
        for it in threads:
            it.join()
        time.sleep(3)
    c.settle()
    return not any(w["kind"] == "loop" for it in c.watched for w in it["violations"])


main(scene)
