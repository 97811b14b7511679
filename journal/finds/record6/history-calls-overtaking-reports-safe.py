#!/usr/bin/env python3
"""script BINARY [--control]: leaf1 has a real agent, and a gated /24 that it installs 3 s late. Meanwhile spine1 sends 40 hosts of it to leaf1, in 40 timed
reports, and each really loops. `watch` names 16 and counts the rest in `others`, but with no `other_positions`. So `history` gives those the standing `safe`,
and `--result unknown` misses them. The control sends 10."""
import sys; sys.dont_write_bytecode = True
from fabric import *
def scene(c):
    c.start_with_router(); gate_and_wait(c, "leaf1", route("10.9.0.0/24", ["hosts"])); count = 10 if CONTROL else 40
    with c.lock: at, c.seqs["spine1"] = now_us(), count
    c.quiet = True
    said = c.http("/v1/changes", [{"switch": "spine1", "seq": i, "time_us": at, "ops": [route(f"10.9.0.{i}/32", ["eth1"])]} for i in range(1, count + 1)])
    need(all(it["result"] == "safe" for it in said), "not safe"); time.sleep(3); ip("route add 10.9.0.0/24 dev hosts")
    own = lambda: [it for it in c.notices("unchecked") if it["switch"] == "spine1"]
    need(wait(15, lambda: sum(1 + it.get("others", 0) for it in own()) >= count), f"watch didn't count them all: {own()}"); time.sleep(1)
    print(len(own()), "lines in watch, the last:", own()[-1])
    lines = c.cli("history", "--switch", "spine1")[1]; safe = [it["seq"] for it in lines if it["standing"] == "safe"]
    found = {result: len(c.cli("history", "--switch", "spine1", "--result", result)[1]) for result in ("safe", "unknown")}
    print(f"{count} reports loop; history calls {len(safe)} safe; searches find {found}")
    return not safe and found == {"safe": 0, "unknown": count}
main(scene)
