#!/usr/bin/env python3
"""Writes small fabrics whose middle tiers have no entries, with steps that move several links at once.

    planes.py FOLDER SEED COUNT
    hopcheck-compare --around FOLDER --verdicts-only

One tier shares an ACL, which one of its switches loses. The sweep's arguments each clear one switch, and these cases
try how they fit together. See journal/shared-walks.md.
"""

import json
import random
import sys
from pathlib import Path

from outages import PREFIXES, Fabric

ACL = {"op": "set_filter", "id": "acl", "priority": 1, "match": {"dport": 80}, "action": "deny"}
# The sweep goes first.
LOW = 1 << 23


def case(rng):
    fabric = Fabric(rng)
    names, last = list(fabric.tier), len(fabric.tiers) - 1
    switches = [{"name": it, "transit": fabric.tier[it] > 0, "edge_ports": ["h", "i"] * (fabric.tier[it] == last)} for it in names]
    guarded, faulty = fabric.tiers[rng.randint(1, last)], rng.choice(names)
    lines = [f"network {json.dumps({'switches': switches, 'links': fabric.links})}", f"low {LOW}"]
    for name in names:
        whole = {"op": "set_route", "dst": PREFIXES[0], "action": {"ports": fabric.down[name] or ["h"]}}
        ops = [fabric.group(name), fabric.route(name, PREFIXES[0], 1) if name == faulty else whole]
        ops += [fabric.route(name, it, 0.1) for it in PREFIXES[1:3] if rng.random() < 0.15]
        lines.append(f"base {json.dumps({'switch': name, 'ops': ops + [ACL] * (name in guarded)})}")
    seqs = dict.fromkeys(names, 0)

    def change(name, ops):
        seqs[name] += 1
        lines.append(f"change {json.dumps({'switch': name, 'seq': seqs[name], 'ops': ops})}")

    lines.append("turn Judge")
    change(rng.choice(guarded), [{"op": "delete_filter", "id": "acl"}])
    for _ in range(12):
        own = rng.sample(names, rng.choice([1, 1, 2]))
        if rng.random() < 0.3:
            lines.append("turn Judge")
            for name in own:
                change(name, [fabric.route(name, rng.choice(PREFIXES[:2]), 0.15)])
            continue
        ports = {it: rng.sample(fabric.ports[it], min(len(fabric.ports[it]), rng.randint(1, 3))) for it in own}
        for up in (False, True):
            lines.append("turn Judge")
            for name in own:
                change(name, [{"op": "set_port", "port": it, "up": up} for it in ports[name]])
    return "\n".join(lines) + "\n"


if __name__ == "__main__":
    folder, first, count = Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])
    folder.mkdir(parents=True, exist_ok=True)
    for seed in range(first, first + count):
        (folder / f"planes-{seed}.txt").write_text(case(random.Random(seed)))
