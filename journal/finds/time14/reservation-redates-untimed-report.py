#!/usr/bin/env python3
"""leaf1 reports a subnet with no time, and 20 ms later spine1 routes to it, with a time. That is safe. But the gate has
reserved the prefix, so leaf1's report is dated at its release, and spine1 gets a late finding of a loop.

The verifiers are paused to make the reservation last. It takes several tries. --control gates nothing.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "time3"))
from scene import *


def begin(call, *words, **more):
    thread = threading.Thread(target=call, args=words, kwargs=more)
    thread.start()
    return thread


def scene(c):
    c.start()
    c.watch()
    c.report_progress(["spine1", "spine2", "border"])
    time.sleep(3)
    verifiers = need([it["name"] for it in c.nodes() if "verif" in it["name"]], "no verifier")
    has_loop = lambda: any(w["kind"] == "loop" for it in c.watched for w in it["violations"])
    for index in range(20):
        prefix = f"10.9.{index}.0/24"
        for it in verifiers:
            c.kill(it, signal.SIGSTOP)
        gated = json.dumps({"switch": "leaf2", "ops": [route(prefix, "deny")]}) + "\n"
        threads = [] if CONTROL else [begin(c.cli, "submit", "--if-safe", "-", stdin=gated)]
        time.sleep(0.15)
        # The first gets in the gated change's way, and so causes the reservation.
        for switch, port, pause in [("spine2", "eth3", 0.04), ("leaf1", "hosts", 0.02), ("spine1", "eth1", 0.25)]:
            threads.append(begin(c.change, switch, route(prefix, [port]), timed=switch != "leaf1"))
            time.sleep(pause)
        for it in verifiers:
            c.kill(it, signal.SIGCONT)
        for it in threads:
            it.join()
        time.sleep(1)
        if has_loop():
            break
    c.settle()
    return not has_loop()


main(scene)
