#!/usr/bin/env python3
"""One change of two seconds among a few close ones holds up every rewind for the window plus 30 s, or longer.

Eight leaves report a route for one prefix at the same moment, and one of those routes is a tunnel into itself. Unrelated switches then have
a loop of 300 ms, which only a late report shows. Its late finding is due within a second; the script allows 15. All settings are the defaults.
--control has the same changes 20 ms apart. --wait measures the delay."""
from scene import *
MANY = [f"m{n}" for n in range(8)]


def scene(c):
    network = {"switches": FABRIC["switches"] + [{"name": it, "edge_ports": ["h"]} for it in MANY],
               "links": FABRIC["links"] + [[it, "up", "m0", it] for it in MANY[1:]]}
    c.start(network); c.watch(); c.report_progress(SWITCHES + MANY); time.sleep(1)
    actions = [{"encap": [{"dst": f"10.77.0.{n + 1}"} for n in range(12)]}] + [["up"]] * 7
    with c.lock:
        lines = []
        for it, action in zip(MANY, actions):
            c.seqs[it] = 1; lines.append({"switch": it, "seq": 1, "time_us": now_us(), "ops": [route("10.77.0.0/24", action)]}); time.sleep(0.02 * CONTROL)
    c.say([(it["result"], it.get("reason")) for it in c.http("/v1/changes", lines, timeout=200)]); time.sleep(2)
    c.cut_off("spine1"); at = now_us(); time.sleep(0.3)
    c.change("leaf1", route("10.9.0.0/24", ["hosts"]), timed=True); time.sleep(0.3)
    c.catch_up("spine1", (at, [route("10.9.0.0/24", ["eth1"])])); began = time.time()
    is_told = wait(240 if "--wait" in sys.argv else 20, lambda: any(it["switch"] == "spine1" for it in c.notices("late"))); took = time.time() - began
    c.say(f"the late finding took {took:.1f} s" if is_told else "no late finding")
    return took < 15


main(scene)
