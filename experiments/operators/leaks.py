#!/usr/bin/env python3
"""Writes the fabrics of outages.py with a second VRF, whose packets go up and are leaked into the first.

    leaks.py FOLDER SEED COUNT
    hopcheck-compare --around FOLDER --verdicts-only

Random networks seldom have a lookup that links lead to, on a switch that the step leaves alone. See journal/leaks.md.
"""

import json
import random
import sys
from pathlib import Path

import outages


class Fabric(outages.Fabric):
    def up(self, name):
        return [it for it in self.ports[name] if it not in self.down[name]]

    def leak(self, name):
        rng, own = self.rng, {"lookup": "default"}
        odd = [
            own | {"set": {"dport": 80}},
            own | {"set": {"dst": "128.0.0.0"}},
            own | {"ports": self.some(self.ports[name] or ["h"])},
            own | {"encap": {"type": "ipip", "dst": "128.0.0.0"}},
            own | {"decap": True},
            {"lookup": "red"},
        ]
        return rng.choice(odd) if rng.random() < 0.15 else own

    def red(self, name, dst, faults):
        rng = self.rng
        if rng.random() < faults:
            action = self.action(name, 1)
        elif self.up(name):
            action = {"ports": self.some(self.up(name))} if rng.random() < 0.7 else {"group": "up"}
        else:
            action = self.leak(name) if rng.random() < 0.8 else {"ports": ["h"]}
        return {"op": "set_route", "vrf": "red", "dst": dst, "action": action}

    def uplinks(self, name):
        return {"op": "set_group", "id": "up", "ports": self.some(self.up(name) or ["h"])}

    def base(self, name, faults, filters):
        rng, line = self.rng, super().base(name, faults, filters)
        line["ops"] += [self.uplinks(name), self.red(name, outages.PREFIXES[0], faults)]
        line["ops"] += [self.red(name, it, faults * 2) for it in outages.PREFIXES[1:] if rng.random() < 0.1]
        if rng.random() < 0.03:
            back = rng.choice([{"lookup": "red"}, {"set": {"dst": "0.0.0.0"}}])
            line["ops"].append({"op": "set_route", "dst": rng.choice(outages.PREFIXES), "action": back})
        if rng.random() < 0.03:
            own = {"op": "set_filter", "id": "leak", "priority": 2, "match": {"vrf": "red"}}
            line["ops"].append(own | {"action": self.leak(name), "ports": self.some([*self.ports[name], "h"])})
        if self.is_fenced and self.tier[name] in (0, len(self.tiers) - 1):
            own = {"op": "set_filter", "id": "fence", "priority": 9, "match": {"dport": 80}, "action": "deny"}
            line["ops"].append(own | {"stage": "out", "ports": ["h", "i"]})
        return line

    def op(self, name):
        rng, sort = self.rng, self.rng.random()
        if sort < 0.15:
            port = rng.choice(self.up(name) or ["h"])
            self.is_down ^= {(name, port)}
            return {"op": "set_port", "port": port, "up": (name, port) not in self.is_down}
        if sort < 0.3:
            return self.uplinks(name)
        if sort < 0.5:
            return self.red(name, rng.choice(outages.PREFIXES[:1] * 8 + outages.PREFIXES), 0.1)
        return self.filter(name, 0) if sort < 0.53 else super().op(name)


def case(rng):
    fabric = Fabric(rng)
    fabric.is_fenced = rng.random() < 0.3
    first, rest = outages.case(rng, fabric).split("\n", 1)
    network = json.loads(first.removeprefix("network ")) | {"vrfs": ["default", "red"]}
    return f"network {json.dumps(network)}\n{rest}"


if __name__ == "__main__":
    folder, first, count = Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])
    folder.mkdir(parents=True, exist_ok=True)
    for seed in range(first, first + count):
        (folder / f"leak-{seed}.txt").write_text(case(random.Random(seed)))
