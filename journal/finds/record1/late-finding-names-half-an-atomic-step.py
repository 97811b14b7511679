#!/usr/bin/env python3
"""A late finding's cut holds half of an atomic step, and its witness is no path on that cut.

On the chain a, m1, m2, m3, z, the switches m2 and m3 null-route z's prefix at close times. Between them comes an atomic step in which m1 does
too, and z changes something else. m3 is blamed on a cut without that step, but `seqs` takes back only the step's last line.
The clock error is 100 ms only so that the script can aim. --control leaves z's line out of the step."""
from scene import *
CHAIN, P = ["a", "m1", "m2", "m3", "z"], "10.1.0.0/24"


def scene(c):
    c.start({"switches": [{"name": it, **({"transit": True} if it[0] == "m" else {"edge_ports": ["h"]})} for it in CHAIN],
             "links": [[x, "on", y, "back"] for x, y in zip(CHAIN, CHAIN[1:])]},
            [{"switch": it, "ops": [route(P, ["h" if it == "z" else "on"])]} for it in CHAIN], ["--clock-error-us", "100000"])
    c.watch(); c.report_progress(CHAIN); time.sleep(1)
    step = [{"switch": "m1", "seq": 1, "ops": [route(P, "discard")]}] + [{"switch": "z", "seq": 1, "ops": [route("10.2.0.0/24", ["h"])]}] * (not CONTROL)
    jobs = [lambda: c.change("m2", route(P, "discard"), timed=True), lambda: c.http("/v1/changes?atomic=true", step), lambda: c.change("m3", route(P, "discard"), timed=True)]
    threads = [threading.Thread(target=it) for it in jobs]
    [(it.start(), time.sleep(0.07)) for it in threads]; [it.join() for it in threads]; time.sleep(2); c.settle()
    need(any(it["switch"] == "m3" for it in c.notices("late")), "m3 isn't blamed")
    hops = [hop for it in c.notices("late") for w in it["violations"] for hop in w["paths"][0]["hops"]]
    is_false = any(hop["switch"] == "m1" and hop["seq"] == 1 and hop["out"] for hop in hops)
    is_half = not CONTROL and any(it["seqs"].get("m1", 0) != it["seqs"].get("z", 0) for it in c.notices("late"))
    c.say("a cut has half the step:", is_half, "- a witness has m1 #1 forward what it discards:", is_false)
    return not is_half and not is_false


main(scene)
