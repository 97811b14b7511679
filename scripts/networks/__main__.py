"""Writes a network as an operator would build it, with a labelled wave, for `hopcheck bench`."""

import argparse
from collections.abc import Callable
from pathlib import Path

from backbone import Backbone
from nodes import Nodes
from sites import Sites
from workload import Network, write_base, write_wave

NETWORKS: dict[str, Callable[[int, int, int], Network]] = {
    "sites": Sites,
    "backbone": Backbone,
    "nodes": Nodes,
}
SIZES = {  # switches, rules on each, changes, and changes a second
    "tiny": (20, 30, 1_000, 1_000),
    "small": (40, 80, 3_000, 2_000),
    "medium": (600, 1_500, 100_000, 20_000),
    "full": (6_000, 7_500, 1_200_000, 20_000),
}
# A carrier has fewer routers, with larger tables.
BACKBONE_SIZES = {"medium": (300, 3_000), "full": (1_200, 37_500)}


def main() -> None:
    parser = argparse.ArgumentParser(prog="networks", description=__doc__)
    parser.add_argument("network", choices=NETWORKS)
    parser.add_argument("out", type=Path, help="the folder to write")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--size", choices=SIZES, default="tiny", help="sets the next four")
    parser.add_argument("--switches", type=int)
    parser.add_argument("--rules", type=int, help="on each switch, roughly")
    parser.add_argument("--changes", type=int)
    parser.add_argument("--rate", type=float, help="changes a second")
    parser.add_argument("--jobs", type=int, default=4, help="processes that write the base")
    args = parser.parse_args()

    switches, rules, changes, rate = SIZES[args.size]
    if args.network == "backbone":
        switches, rules = BACKBONE_SIZES.get(args.size, (switches, rules))
    network = NETWORKS[args.network](args.seed, args.switches or switches, args.rules or rules)
    args.out.mkdir(parents=True, exist_ok=True)
    written = write_base(network, args.out, args.jobs)
    print(f"{len(network.cabling.switches)} switches, {written} rules")
    tags = write_wave(network, args.out, args.seed, args.changes or changes, args.rate or rate)
    print("changes:", ", ".join(f"{count} {tag}" for tag, count in tags.most_common()))


if __name__ == "__main__":
    main()
