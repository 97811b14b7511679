#!/usr/bin/env python3
"""script BINARY [--control] [--prompt]: spine1 routes a subnet to leaf1, whose default route leads back, and reports that at once. 5 ms later the subnet is gated
for leaf1, whose real agent sees it installed 2 s later: a real loop for 2 s. The report waits for the others' progress, so the gated change takes its position
first, and both are `safe`. `watch` has no late finding and no `unchecked` line. One unrelated switch's progress is 25 ms behind, which is not stale; with
--prompt none is. Each of 8 subnets is one try. In the control the subnet is gated 300 ms after the report."""
import sys; sys.dont_write_bytecode = True
from fabric import *
def scene(c):
    c.start_with_router(); c.sources["leaf2"] = 0 if "--prompt" in sys.argv else -25_000; c.quiet, nets = True, [f"10.9.{i}.0/24" for i in range(8)]
    for net in nets:
        report = threading.Thread(target=lambda: c.change("spine1", route(net, ["eth1"]), timed=True, meta=net)); report.start()
        time.sleep(.3 if CONTROL else .005); gate_and_wait(c, "leaf1", route(net, ["hosts"])); report.join()
        time.sleep(2); ip(f"route add {net} dev hosts"); time.sleep(.3)
    time.sleep(6); c.settle(); silent = 0
    for net in nets:
        [own] = [it for it in c.watched if it.get("meta") == net]
        later = [it for it in c.watched if "result" not in it and ((it["switch"], it["seq"]) == ("spine1", own["seq"]) or any(w["header"]["dst"] == net[:-3] for w in it["violations"]))]
        print(net, "looped for 2 s; the report is", own["result"], "at", own["position"], "and watch adds", [[k for k in ("late", "unchecked", "expired") if it.get(k)] for it in later])
        silent += own["result"] == "safe" and not later
    print(silent, "of", len(nets), "loops went unreported"); return not silent
main(scene)
