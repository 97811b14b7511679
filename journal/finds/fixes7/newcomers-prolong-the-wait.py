#!/usr/bin/env python3
"""script BINARY [--control]: sources with clocks 10 s slow are first heard one by one, each 1.5 s, as in a roll-out. No lag ever shrinks.
time.md says that a change then waits for 2 s at most, but it waits for 30 s. --control: they all begin together."""
import sys; sys.dont_write_bytecode = True
from fabric import *
NAMES = [f"s{it}" for it in range(24)]
def scene(c):
    c.start({"switches": [{"name": it, "edge_ports": ["hosts"]} for it in ["a", "first", *NAMES]], "links": []}, []); c.watch()
    c.report_progress([]); c.sources.update(first=-10_000_000); time.sleep(12)
    c.change("a", route(RACK, ["hosts"]))
    def roll_out():
        for it in NAMES: c.sources[it] = -10_000_000; CONTROL or time.sleep(1.5)
    threading.Thread(target=roll_out, daemon=True).start(); time.sleep(.3); began = time.time()
    c.change("s0", route(RACK, ["hosts"]), time_us=now_us() - 10_000_000)
    c.say(f"it took {time.time() - began:.1f} s")
    return time.time() - began < 8
main(scene)
