#!/usr/bin/env python3
"""script BINARY [--control]: as stepped-slow-clocks-raise-phantom, but a real loop is missed. An untimed change turns a to b. Then b, by its slow clock, turns to a
for half a second. NTP steps the clocks, b's changes are believed, and no alarm or `unchecked` line stands. --control: the clocks are stepped 4 s later."""
import sys; sys.dont_write_bytecode = True
from fabric import *
TRIANGLE = {"switches": [{"name": it, "edge_ports": ["hosts"]} for it in "abc"], "links": [["a", "b", "b", "a"], ["a", "c", "c", "a"], ["b", "c", "c", "b"]]}
def scene(c):
    c.start(TRIANGLE, [{"switch": s, "ops": [route(RACK, [p])]} for s, p in (("a", "c"), ("b", "c"), ("c", "hosts"))]); c.watch()
    c.report_progress([]); c.sources.update(c=-8_000_000); time.sleep(10)
    c.change("a", route(RACK, ["b"])); time.sleep(.5)
    c.sources.update(b=-8_000_000); time.sleep(.3)
    threading.Timer(4 if CONTROL else 1, lambda: (c.sources.update(b=0, c=0), c.say("the clocks are stepped"))).start()
    threading.Timer(.5, lambda: c.change("b", route(RACK, ["c"]), time_us=now_us() - 8_000_000)).start()
    c.change("b", route(RACK, ["a"]), time_us=now_us() - 8_000_000); time.sleep(9)
    withdrawn = any(it.get("withdrawn") for it in c.watched)
    return any(it.get("unchecked") or it.get("late") or it.get("result") == "unsafe" or it.get("result") == "unknown" and not withdrawn for it in c.watched)
main(scene)
