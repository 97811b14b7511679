"""Writes a network of a shape that `hopcheck gen` doesn't make, and changes drawn blindly.

    python3 make.py OUT --shape jellyfish --switches 600 --acls edge

Unlike `gen`'s, these changes have no labels and take no care to be safe, so faults pile up.
Each is undone after `--stay` changes, on average. `meta` names its sort. `overlays.py` lists
the manners of `--overlay`.
"""

import argparse
import heapq
import itertools
import json
import math
import pathlib
import random
from ipaddress import IPv4Address

from overlays import MANNERS, Overlay


def jellyfish(n):
    stubs = [s for s in range(n) for _ in range(8)]
    random.shuffle(stubs)
    ring = {(s, (s + 1) % n) for s in range(n)}
    return ring | {(a, b) for a, b in zip(stubs[::2], stubs[1::2]) if a != b}, range(n)


def dragonfly(n):
    size = round(math.sqrt(n / 2))
    groups = n // size
    inside = itertools.combinations(range(size), 2)
    links = {(g * size + a, g * size + b) for a, b in inside for g in range(groups)}
    pairs = itertools.combinations(range(groups), 2)
    links |= {(a * size + b % size, b * size + a % size) for a, b in pairs}
    return links, range(groups * size)


def geometric(n):
    at = [(random.random(), random.random()) for _ in range(n)]
    links = set()
    for s in range(1, n):
        nearest = sorted(range(s), key=lambda t: math.dist(at[s], at[t]))
        links |= {(s, t) for t in nearest[: random.randint(1, 3)]}
    return links, [s for s in range(n) if s % 3]


def fat_tree(n):
    half = round(math.sqrt(n / 5))
    racks = 2 * half * half
    cells = list(itertools.product(range(2 * half), range(half), range(half)))
    links = {(p * half + r, racks + p * half + a) for p, r, a in cells}
    links |= {(racks + p * half + a, 2 * racks + a * half + c) for p, a, c in cells}
    return links, range(racks)


SHAPES = {f.__name__: f for f in (jellyfish, dragonfly, geometric, fat_tree)}
parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("out", type=pathlib.Path)
parser.add_argument("--shape", choices=SHAPES, default="jellyfish")
parser.add_argument("--switches", type=int, default=600)
parser.add_argument("--hosts", type=int, default=100, help="host routes for each rack")
parser.add_argument("--acls", choices=["none", "edge", "transit", "both"], default="none")
parser.add_argument("--entries", type=int, default=1000)
parser.add_argument("--changes", type=int, default=5000)
parser.add_argument("--stay", type=int, default=50)
parser.add_argument("--broad", type=float, default=0.02)
parser.add_argument("--overlay", choices=MANNERS, nargs="*", default=[])
parser.add_argument("--tenants", type=int, default=8)
parser.add_argument("--tenant-hosts", type=int, default=40, help="for each rack")
parser.add_argument("--seed", type=int, default=1)
args = parser.parse_args()
random.seed(args.seed)

pairs, racks = SHAPES[args.shape](args.switches)
pairs = sorted({tuple(sorted(pair)) for pair in pairs})
racks = list(racks)
count = max(b for _, b in pairs) + 1
near = [[] for _ in range(count)]
for a, b in pairs:
    near[a].append(b)
    near[b].append(a)
borders = random.sample(racks, 4)
number = dict(zip(racks, random.sample(range(65536), len(racks))))


def toward(ends):
    """Each switch's neighbours on its shortest paths to the nearest of `ends`."""
    distance, queue = {}, [(0, end) for end in sorted(ends)]
    while queue:
        d, s = heapq.heappop(queue)
        if distance.setdefault(s, d) == d:
            for t in near[s]:
                if t not in distance:
                    distance[t] = d + 1
                    heapq.heappush(queue, (d + 1, t))
    return [[t for t in near[s] if distance[t] < distance[s]] for s in range(count)]


def ports(switches):
    return {"ports": [f"p{t}" for t in switches]}


def prefix(rack, length=24, host=0):
    address = (10 << 24 | number[rack] << 8 | host) >> (32 - length) << (32 - length)
    return f"{IPv4Address(address)}/{length}"


def route(dst, action):
    return {"op": "set_route", "dst": dst, "action": action}


def flow():
    """A match in the manner of a firewall's: a few fields, mostly long prefixes and known ports."""
    match = {}
    for field, share in (("dst", 0.9), ("src", 0.6)):
        if random.random() < share:
            length = random.choice([16, 20, 24, 24, 24, 28, 32, 32])
            match[field] = prefix(random.choice(racks), length, random.randrange(256))
    if random.random() < 0.85 or not match:
        low = random.choice([22, 53, 80, 443, 3306, random.randrange(60000)])
        match |= {"proto": random.choice([6, 6, 17]), "dport": [low, low + random.choice([0, 0, 99])]}
    if random.random() < 0.1:
        match["sport"] = [1024, 65535]
    return match


def filter_(name, match, stage, on=None, action=None, priority=None):
    op = {"op": "set_filter", "id": name, "stage": stage, "match": match}
    op["priority"] = priority or random.randrange(1, 10000)
    op["action"] = action or random.choice(["deny", "deny", "permit"])
    return op | ({"ports": on} if on else {})


tables = [{} for _ in range(count)]
outward = toward(borders)
ways = {rack: toward([rack]) for rack in racks}
for s in range(count):
    tables[s]["up"] = {"op": "set_group", "id": "up"} | ports(outward[s])
    default = {"ports": ["isp"]} if s in borders else {"group": "up"}
    tables[s]["0.0.0.0/0"] = route("0.0.0.0/0", default)
    if s in borders:
        tables[s]["10.0.0.0/8"] = route("10.0.0.0/8", "discard")
    for rack in racks:
        action = {"ports": ["h1"]} if s == rack else ports(ways[rack][s])
        tables[s][prefix(rack)] = route(prefix(rack), action)
for rack in racks:
    for host in random.sample(range(256), args.hosts):
        dst, s = prefix(rack, 32, host), random.randrange(count)
        while s != rack:
            step = random.choice(ways[rack][s])
            tables[s][dst], s = route(dst, ports([step])), step
        tables[rack][dst] = route(dst, {"ports": [random.choice(["h1", "h2"])]})
guarded = []
if args.acls in ("edge", "both"):
    for s in random.sample(racks, len(racks) // 10):
        guarded.append((s, random.choice(["in", "out"]), ["h1", "h2"]))
if args.acls in ("transit", "both"):
    guarded += [(s, "in", None) for s in random.sample(range(count), count // 10)]
for at, (s, stage, on) in enumerate(guarded):
    for entry in range(args.entries):
        tables[s][f"acl{at}-{entry}"] = filter_(f"acl{at}-{entry}", flow(), stage, on)


def routes_to(ends):
    return [way and ports(way) for way in toward(ends)]


overlay = args.overlay and Overlay(
    args.overlay, args.tenants, args.tenant_hosts, tables, racks, borders, prefix, routes_to
)


def undo(s, op):
    key = op.get("dst") or op.get("id")
    if op["op"] == "set_port":
        return op | {"up": True}
    field = "dst" if "dst" in op else "id"
    gone = {"op": op["op"].replace("set", "delete"), field: key}
    if "vrf" in op:
        return tables[s].get((op["vrf"], key)) or gone | {"op": "delete_route", "vrf": op["vrf"]}
    return tables[s].get(key) or gone


def narrow(s, rack, name):
    way, other = ways[rack][s] or near[s], random.choice(near[s])
    inside = prefix(rack, random.randint(25, 32), random.randrange(256))
    host, stage, on = random.choice(guarded) if guarded else (rack, "in", ["h1"])
    return random.choices(
        [
            ("fewer ports", s, route(prefix(rack), ports(way[1:] or way))),
            ("longer prefix", s, route(inside, ports([random.choice(way)]))),
            ("acl entry", host, filter_(name, flow(), stage, on)),
            ("any port", s, route(prefix(rack), ports([other]))),
            ("longer prefix, any port", s, route(inside, ports([other]))),
            ("null route", s, route(inside, "discard")),
            ("no route", s, {"op": "delete_route", "dst": prefix(rack)}),
            ("deny", s, filter_(name, flow() | {"dst": inside}, "in", None, "deny")),
            ("redirect", s, filter_(name, flow() | {"dst": inside}, "in", None, ports([other]))),
        ],
        [35, 40, 10, 3, 3, 3, 2, 2, 2],
    )[0]


def broad(s, rack, name):
    other, way = random.choice(near[s]), outward[s] or near[s]
    wide = {"proto": 6, "dport": random.randrange(65536)}
    sorts = [
        ("default, fewer ports", s, route("0.0.0.0/0", ports(way[1:] or way))),
        ("default, any port", s, route("0.0.0.0/0", ports([other]))),
        ("group", s, {"op": "set_group", "id": "up"} | ports([other])),
        ("aggregate", s, route("10.0.0.0/8", ports([other]))),
        ("port down", s, {"op": "set_port", "port": f"p{other}", "up": False}),
        ("wide deny", s, filter_(name, wide, "in", None, "deny", 20000)),
        ("wide deny out", s, filter_(name, wide, "out", [f"p{other}"], "deny", 20000)),
        ("wide deny at the edge", rack, filter_(name, wide, "in", ["h1"], "deny", 20000)),
        ("wide redirect", s, filter_(name, wide, "in", None, ports([other]), 20000)),
    ]
    return random.choice(sorts)


args.out.mkdir(parents=True, exist_ok=True)
edges = {s: ["h1", "h2"] + ["isp"] * (s in borders) for s in racks}
switches = [
    {"name": f"s{s}", "edge_ports": edges.get(s, []), "transit": s not in edges} for s in range(count)
]
links = [[f"s{a}", f"p{b}", f"s{b}", f"p{a}"] for a, b in pairs]
network = {"switches": switches, "links": links} | ({"vrfs": overlay.vrfs} if overlay else {})
(args.out / "network.json").write_text(json.dumps(network))
with open(args.out / "base.jsonl", "w") as base:
    for s, table in enumerate(tables):
        print(json.dumps({"switch": f"s{s}", "ops": list(table.values())}), file=base)
seqs, due = [0] * count, []
with open(args.out / "changes.jsonl", "w") as changes:
    for turn in range(args.changes):
        if due and due[0][0] <= turn:
            _, _, sort, s, op = heapq.heappop(due)
        else:
            draw = broad if random.random() < args.broad else narrow
            sort, s, op = draw(random.randrange(count), random.choice(racks), f"f{turn}")
            if overlay and random.random() < (0.1 if draw is broad else 0.5):
                sort, s, op = overlay.broad() if draw is broad else overlay.narrow()
            when = turn + random.expovariate(1 / args.stay)
            heapq.heappush(due, (when, turn, f"{sort}, undone", s, undo(s, op)))
        seqs[s] += 1
        line = {"switch": f"s{s}", "seq": seqs[s], "at_us": turn * 1000, "meta": sort, "ops": [op]}
        print(json.dumps(line), file=changes)
