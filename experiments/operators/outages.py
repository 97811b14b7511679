#!/usr/bin/env python3
"""Writes small layered fabrics in mid-incident, as cases for the random comparison.

    outages.py FOLDER SEED COUNT
    hopcheck-compare --around FOLDER --verdicts-only

Random networks seldom have a standing fault beside a change that stays clear of it, with longer prefixes that
don't. The sweep's arguments need just that. See journal/incidents-by-action.md.
"""

import json
import random
import sys
from pathlib import Path

PREFIXES = ["0.0.0.0/0", "128.0.0.0/1", "128.0.0.0/2", "192.0.0.0/2", "128.0.0.0/3", "128.0.0.0/4"]


class Fabric:
    def __init__(self, rng):
        self.rng = rng
        self.tiers = [[f"t{tier}{it}" for it in range(rng.randint(1, 3))] for tier in range(rng.randint(3, 5))]
        self.tier = {name: tier for tier, names in enumerate(self.tiers) for name in names}
        self.ports = {name: [] for name in self.tier}
        self.down = {name: [] for name in self.tier}
        self.links = []
        for upper, lower in zip(self.tiers, self.tiers[1:]):
            for name in upper:
                for peer in [it for it in lower if rng.random() < 0.85] or lower[:1]:
                    for twin in ["", "b"][: 1 + (rng.random() < 0.1)]:
                        self.links.append([name, peer + twin, peer, name + twin])
                        self.ports[name].append(peer + twin)
                        self.ports[peer].append(name + twin)
                        self.down[name].append(peer + twin)
        self.is_down = set()

    def switch(self, name):
        is_outer = self.tier[name] in (0, len(self.tiers) - 1)
        edges = ["h", "i"] if is_outer else []
        transit = self.rng.random() < (0.3 if is_outer else 0.7)
        return {"name": name, "transit": transit, "u_turns": self.rng.random() > 0.08, "edge_ports": edges}

    def some(self, ports):
        return [it for it in ports if self.rng.random() < 0.6] or [self.rng.choice(ports)]

    def action(self, name, faults):
        rng = self.rng
        if rng.random() > faults:
            return {"ports": self.some(self.down[name] or ["h", "i"])} if rng.random() < 0.9 else {"group": "g"}
        any_ports = [{"ports": self.some(self.ports[name] or ["h"])}] * 4
        return rng.choice([*any_ports, "discard", "deliver", "deny", {"ports": ["nowhere"]}, {"ports": []}])

    def route(self, name, dst, faults):
        return {"op": "set_route", "dst": dst, "action": self.action(name, faults)}

    def group(self, name):
        return {"op": "set_group", "id": "g", "ports": self.some(self.down[name] or ["h", "i"])}

    def filter(self, name, number):
        rng = self.rng
        match = rng.choice([{"dport": 80}, {"dport": 80}, {"dport": 22, "dst": rng.choice(PREFIXES)}])
        own = {"op": "set_filter", "id": f"f{number}", "priority": rng.randint(1, 3), "match": match, "action": "deny"}
        if rng.random() < 0.3:
            own["action"] = self.action(name, 0.2)
        elif rng.random() < 0.4:
            own["stage"] = "out"
        return own | ({"ports": self.some([*self.ports[name], "h"])} if rng.random() < 0.4 else {})

    def base(self, name, faults, filters):
        rng = self.rng
        ops = [self.group(name), self.route(name, PREFIXES[0], faults)]
        ops += [self.route(name, it, faults * 2) for it in PREFIXES[1:] if rng.random() < 0.2]
        return {"switch": name, "ops": ops + [self.filter(name, it) for it in range(2) if rng.random() < filters]}

    def op(self, name):
        rng = self.rng
        sort = rng.random()
        if sort < 0.45:
            port = rng.choice(self.down[name] or ["h"])
            self.is_down ^= {(name, port)}
            return {"op": "set_port", "port": port, "up": (name, port) not in self.is_down}
        if sort < 0.55:
            return self.group(name)
        if sort < 0.65:
            return {"op": "delete_route", "dst": rng.choice(PREFIXES)}
        return self.route(name, rng.choice(PREFIXES[:1] * 4 + PREFIXES), 0.2)


def case(rng):
    fabric = Fabric(rng)
    names, faults, filters = list(fabric.tier), rng.choice([0.03, 0.1]), rng.choice([0, 0.08, 0.2])
    network = {"switches": [fabric.switch(it) for it in names], "links": fabric.links}
    lines = [f"network {json.dumps(network)}", *(f"base {json.dumps(fabric.base(it, faults, filters))}" for it in names)]
    seqs, name = dict.fromkeys(names, 0), rng.choice(names)
    for _ in range(16):
        lines.append("turn Judge")
        name = name if rng.random() < 0.4 else rng.choice(names)
        for own in dict.fromkeys([name, rng.choice(names)][: 1 + (rng.random() < 0.15)]):
            seqs[own] += 1
            ops = [fabric.op(own) for _ in range(1 + (rng.random() < 0.15))]
            lines.append(f"change {json.dumps({'switch': own, 'seq': seqs[own], 'ops': ops})}")
    return "\n".join(lines) + "\n"


if __name__ == "__main__":
    folder, first, count = Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])
    folder.mkdir(parents=True, exist_ok=True)
    for seed in range(first, first + count):
        (folder / f"outage-{seed}.txt").write_text(case(random.Random(seed)))
