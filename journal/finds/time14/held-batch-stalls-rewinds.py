#!/usr/bin/env python3
"""Two switches each send 3,000 untimed changes of one prefix, all `after` a timed report that is late. Once it has come,
they take seconds to get verdicts, some are `unknown`, and the rewind goes on for a minute or more.

--control sends 10 each.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "time3"))
from scene import *

COUNT = 10 if CONTROL else 3000


def scene(c):
    c.start()
    c.report_progress(["border"])
    time.sleep(3)
    c.cut_off("border")
    installed_us, verdicts = now_us(), []

    def send(switch, *ports):
        change = lambda n: {"switch": switch, "seq": n + 1, "after": {"border": 1}, "ops": [route("10.9.0.0/24", [ports[n % 2]])]}
        verdicts.extend(c.http("/v1/changes", [change(it) for it in range(COUNT)], timeout=100))

    threads = [threading.Thread(target=send, args=it) for it in [("leaf1", "hosts", "up1"), ("spine1", "eth1", "eth3")]]
    for it in threads:
        it.start()
    time.sleep(0.5)
    c.change("leaf2", route("10.99.0.0/24", ["hosts"]))
    c.catch_up("border", (installed_us, [route("10.98.0.0/24", ["isp"])]))
    for it in threads:
        it.join()
    c.say(len(verdicts), "verdicts, of which", sum(it["result"] == "unknown" for it in verdicts), "are unknown")
    is_over = c.settle(20)
    c.say("the rewinds are over" if is_over else "a rewind is still open")
    return is_over


main(scene)
