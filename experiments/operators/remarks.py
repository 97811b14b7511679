#!/usr/bin/env python3
"""Compares the engine with the from-scratch checker on tiny networks whose entries set a DSCP that filters read.

`remarks.py COMPARE FIRST_SEED SECONDS` keeps the first failing case as SEED.txt.
"""

import json
import os
import random
import subprocess
import sys
import time
from collections import Counter

STEPS = 60
PREFIXES = ["10.0.0.0/8", "10.1.0.0/16", "10.2.0.0/16"]


def case(seed):
    r = random.Random(seed)
    c, p = r.choice, lambda share: r.random() < share
    names = "abcde"[: c([3, 4, 5])]
    pairs = [(a, b) for i, a in enumerate(names) for j, b in enumerate(names) if j == i + 1 or j > i and p(0.5)]
    near = {it: [b if a == it else a for a, b in pairs if it in (a, b)] for it in names}
    edged = [it for it in names if it in (names[0], names[-1]) or p(0.4)]
    # Otherwise the marked header mostly has the same findings, and would hide a wrong answer.
    is_policed = p(0.7)
    switches = [
        {"name": it, "transit": is_policed or p(0.7), "u_turns": p(0.85), "edge_ports": ["h"] * (it in edged)} for it in names
    ]
    match = lambda: c([{"dscp": 46}, {"dscp": 46}, {"dscp": 0}, {"dscp": [0, 45]}, {"dport": 1}, {"dport": 1, "dscp": 46}])

    def route(at, dst):
        onward = [it for it in near[at] if it > at] or ["h"]
        odd = c(["discard", {"ports": []}, {"ports": ["h"]}, {"ports": [c(near[at])]}, {"ports": [c(near[at])]}])
        action = odd if p(0.25) else {"ports": [it for it in onward if p(0.5)] or onward[:1]}
        return {"op": "set_route", "dst": dst, "action": action}

    def rule(id, priority, own, action, **place):
        return {"op": "set_filter", "id": id, "priority": priority, "match": own, "action": action} | place

    fence, marked = match() if p(0.3) else None, c([{}, {"dport": 1}, {"dport": 1}, {"dscp": 0}])
    lines = ["network " + json.dumps({"switches": switches, "links": [[a, b, b, a] for a, b in pairs]})]
    for at in names:
        ops = [route(at, dst) for dst in PREFIXES if dst == PREFIXES[0] or p(0.4)]
        if at in edged and p(0.6):
            ops.append(rule("mark", 9, marked, {"set": {"dscp": 46}}, ports=["h"]))
        if at in edged and is_policed:
            ops.append(rule("police", 10, {"dscp": 46}, "deny", ports=["h"]))
        if at in edged and fence:
            ops.append(rule("fence", 9, fence, "deny", ports=["h"], stage="out"))
        if p(0.5):
            action = c(["deny"] * 4 + ["discard", {"ports": [c(near[at])]}])
            ops.append(rule("reader", 5, match(), action, **c([{}, {"ports": near[at]}, {"ports": [c(near[at])]}])))
        lines.append("base " + json.dumps({"switch": at, "ops": ops}))
    seqs = Counter()
    for _ in range(STEPS):
        seqs[at := c(names)] += 1
        op = route(at, c(PREFIXES)) if p(0.9) else {"op": "set_port", "port": c(near[at]), "up": p(0.7)}
        lines += ["turn Judge", "change " + json.dumps({"switch": at, "seq": seqs[at], "ops": [op]})]
    return "\n".join(lines) + "\n"


def main():
    program, first, end = sys.argv[1], int(sys.argv[2]), time.time() + int(sys.argv[3])
    seed = first
    while time.time() < end:
        seed += 1
        with open(path := f"{seed}.txt", "w") as file:
            file.write(case(seed))
        done = subprocess.run([program, "--case", path], capture_output=True, text=True, timeout=60)
        if done.returncode:
            sys.exit(f"{path} {done.stderr[:500]}")
        os.remove(path)
    print((seed - first) * STEPS, "steps")


if __name__ == "__main__":
    main()
