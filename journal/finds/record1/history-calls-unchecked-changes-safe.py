#!/usr/bin/env python3
"""Past the first 100 unchecked changes of a rewind, `history` gives the standing `safe`, and `--result unknown` leaves them out.

spine1 routes 150 subnets to leaf1, which lacks them: 150 real loops of a second. leaf1's untimed change mends them, and only then do spine1's
timed reports come, so their past can't be checked. `status` counts 150 unchecked, and `history` must agree. --control has 90."""
from scene import *
COUNT = 90 if CONTROL else 150


def scene(c):
    c.start(); c.watch(); at = now_us(); time.sleep(1)
    c.change("leaf1", route("10.9.0.0/16", ["hosts"]))
    lines = [{"switch": "spine1", "seq": n, "time_us": at + n, "ops": [route(f"10.9.{n}.0/24", ["eth1"])]} for n in range(1, COUNT + 1)]
    code, _ = c.cli("submit", "-", stdin="".join(json.dumps(it) + "\n" for it in lines)); c.quiet = True
    need(c.settle(), "reviews are still open"); total = c.status()["crowded_changes"]
    need(total == COUNT, f"{total} are unchecked")
    safe = [it["seq"] for it in c.cli("history", "--switch", "spine1", "--limit", "1000")[1] if it.get("standing") == "safe"]
    found = [it for it in c.cli("history", "--result", "unknown,unsafe", "--limit", "1000")[1] if "seq" in it]
    print(f"submit exited with {code}; status counts {total} unchecked; history finds {len(found)}, and calls {len(safe)} of them safe")
    c.fail_over(); print("after a failover status counts", c.status()["crowded_changes"])
    return not safe and len(found) == COUNT


main(scene)
