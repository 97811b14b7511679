#!/usr/bin/env python3
"""Close changes are tried in an order that `after` and `seq` together forbid, and a harmless change gets a late finding on an impossible cut.

On the chain a, m1, m2, z, m1 null-routes z's prefix, with an `expect`. m2's seq 1, for another prefix, is `after` that. Its seq 2 then null-routes the
prefix too, which no traffic reaches any more. All three are within 200 us. All defaults, no fault. --control repeats the `after` on seq 2."""
from scene import *
CHAIN, P = ["a", "m1", "m2", "z"], "10.1.0.0/24"


def scene(c):
    c.start({"switches": [{"name": it, **({"transit": True} if it[0] == "m" else {"edge_ports": ["h"]})} for it in CHAIN],
             "links": [[x, "on", y, "back"] for x, y in zip(CHAIN, CHAIN[1:])]},
            [{"switch": it, "ops": [route("10.0.0.0/8", ["h" if it == "z" else "on"])]} for it in CHAIN])
    c.watch(); c.report_progress(CHAIN); time.sleep(1)
    with c.lock:
        at, after = now_us(), {"after": {"m1": 1}}; c.seqs.update(m1=1, m2=2)
    verdicts = c.http("/v1/changes", [
        {"switch": "m1", "seq": 1, "time_us": at, "ops": [route(P, "discard")], "expect": [{"kind": "black_hole", "match": {"dst": P}}]},
        {"switch": "m2", "seq": 1, "time_us": at + 100, "ops": [route("10.2.0.0/24", ["on"])], **after},
        {"switch": "m2", "seq": 2, "time_us": at + 200, "ops": [route(P, "discard")], **(after if CONTROL else {})}])
    c.say([(it["result"], it.get("reason"), it.get("expected")) for it in verdicts]); need(c.settle(), "reviews are still open")
    return not any(it["switch"] == "m2" for it in c.notices("late"))


main(scene)
