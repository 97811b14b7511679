#!/usr/bin/env python3
"""script BINARY [--control]: the sources' clocks are 8 s slow when they are first heard, and none has ever been level. An untimed change turns a away from b.
Then b turns to a, dated by its slow clock. Nothing ever loops. A second later NTP steps the clocks right. time.md says that b's change is `unchecked`,
but it is believed, and a late finding reports a loop. --control: the clocks are stepped 4 s later."""
import sys; sys.dont_write_bytecode = True
from fabric import *
TRIANGLE = {"switches": [{"name": it, "edge_ports": ["hosts"]} for it in "abc"], "links": [["a", "b", "b", "a"], ["a", "c", "c", "a"], ["b", "c", "c", "b"]]}
def scene(c):
    c.start(TRIANGLE, [{"switch": s, "ops": [route(RACK, [p])]} for s, p in (("a", "b"), ("b", "c"), ("c", "hosts"))]); c.watch()
    c.report_progress([]); c.sources.update(c=-8_000_000); time.sleep(10)
    c.change("a", route(RACK, ["c"])); time.sleep(.5)
    c.sources.update(b=-8_000_000); time.sleep(.3)
    threading.Timer(4 if CONTROL else 1, lambda: (c.sources.update(b=0, c=0), c.say("the clocks are stepped"))).start()
    c.change("b", route(RACK, ["a"]), time_us=now_us() - 8_000_000)
    return not wait(9, lambda: any(it.get("violations") for it in c.watched))
main(scene)
