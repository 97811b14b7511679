"""What the networks share: cabling, operations, and the writer of the folder that `bench` reads."""

import itertools
import json
import multiprocessing
import random
import socket
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Generic, Protocol, TypeVar

Json = dict[str, Any]
Action = str | Json
T = TypeVar("T")


def v4(address: int, length: int = 32) -> str:
    return f"{socket.inet_ntoa(address.to_bytes(4))}/{length}"


def v6(address: int, length: int = 128) -> str:
    return f"{socket.inet_ntop(socket.AF_INET6, address.to_bytes(16))}/{length}"


def route(dst: str, action: Action, vrf: str = "default") -> Json:
    return {"op": "set_route", "vrf": vrf, "dst": dst, "action": action}


def no_route(dst: str, vrf: str = "default") -> Json:
    return {"op": "delete_route", "vrf": vrf, "dst": dst}


def group(name: str, ports: Iterable[str]) -> Json:
    return {"op": "set_group", "id": name, "ports": list(ports)}


def ace(name: str, priority: int, action: str, match: Json, **where: Any) -> Json:
    entry = {"op": "set_filter", "id": name, "priority": priority}
    return {**entry, **where, "match": match, "action": action}


def no_ace(name: str) -> Json:
    return {"op": "delete_filter", "id": name}


def via(*ports: str) -> Json:
    return {"ports": list(ports)}


class Cabling:
    """A switch's port on a link is named after the switch at its other end."""

    def __init__(self, vrfs: Sequence[str] = ("default",)) -> None:
        self.vrfs = vrfs
        self.switches: list[Json] = []
        self.links: list[list[str]] = []

    def add(self, name: str, edge_ports: Sequence[str] = (), transit: bool = False) -> str:
        self.switches.append({"name": name, "edge_ports": edge_ports, "transit": transit})
        return name

    def join(self, these: Iterable[str], those: Iterable[str]) -> None:
        self.links += [[a, b, b, a] for a, b in itertools.product(these, those)]


class Popular(Generic[T]):
    """Draws by Zipf's law, over a random ranking."""

    def __init__(self, rng: random.Random, items: Sequence[T]) -> None:
        self.rng = rng
        self.items = rng.sample(items, len(items))
        self.sums = list(itertools.accumulate(1 / (rank + 1) for rank in range(len(items))))

    def draw(self) -> T:
        return self.rng.choices(self.items, cum_weights=self.sums)[0]


@dataclass
class Change:
    """A change and its label, which must hold in every order that keeps `seq` and `after`."""

    switch: str
    ops: list[Json]
    after: Sequence["Change"] = ()
    kinds: Sequence[str] = ()
    open: Sequence[str] = ()  # kinds that depend on the order, so the verdict may have or lack them
    seq: int = field(default=0, init=False)


@dataclass
class Job:
    """One sort of work. Each call of `run` gives the changes of one event."""

    tag: str
    share: float  # of the wave's changes
    run: Callable[[], Iterable[Change]]


class Network(Protocol):
    cabling: Cabling

    def tables(self, switch: str) -> Iterable[Json]: ...

    def jobs(self) -> list[Job]: ...


def line(document: Json) -> str:
    return json.dumps(document, separators=(",", ":")) + "\n"


_network: Network  # The base's writers inherit it by forking, since it is too large to pickle.


def _base_of(switch: str) -> tuple[str, int]:
    ops = list(_network.tables(switch))
    parts = (ops[at : at + 1000] for at in range(0, len(ops), 1000))
    return "".join(line({"switch": switch, "ops": part}) for part in parts), len(ops)


def write_base(network: Network, out: Path, processes: int) -> int:
    """Writes the network and its starting tables, and gives the number of rules."""
    global _network
    _network = network
    (out / "network.json").write_text(line(vars(network.cabling)))
    names = [switch["name"] for switch in network.cabling.switches]
    rules = 0
    forking = multiprocessing.get_context("fork")
    with forking.Pool(processes) as pool, (out / "base.jsonl").open("w") as base:
        for text, count in pool.imap(_base_of, names):
            base.write(text)
            rules += count
    return rules


def _blend(jobs: list[Job], rng: random.Random) -> Iterator[tuple[str, Change]]:
    """Runs whichever job is furthest behind its share."""
    due = {job.tag: rng.random() / job.share for job in jobs}
    while True:
        job = min(jobs, key=lambda job: due[job.tag])
        for change in job.run():
            due[job.tag] += rng.expovariate(job.share)
            yield job.tag, change


def write_wave(network: Network, out: Path, seed: int, changes: int, rate: float) -> Counter[str]:
    """Writes changes that arrive as a Poisson process, and gives their number by tag."""
    rng = random.Random(f"wave {seed}")
    seqs, tags, at_us = Counter[str](), Counter[str](), 0.0
    with (out / "wave.jsonl").open("w") as wave, (out / "labels.jsonl").open("w") as labels:
        for tag, change in itertools.islice(_blend(network.jobs(), rng), changes):
            at_us += rng.expovariate(rate) * 1e6
            seqs[change.switch] += 1
            change.seq = seqs[change.switch]
            tags[tag] += 1
            name: Json = {"switch": change.switch, "seq": change.seq}
            earlier = sorted((it.switch, it.seq) for it in change.after)
            after = {switch: seq for switch, seq in earlier if switch != change.switch}
            change.after = ()  # or each change would keep all that came before it in memory
            order = {"after": after} if after else {}
            wave.write(line({**name, "at_us": int(at_us), **order, "ops": change.ops}))
            labels.write(line({**name, "kinds": change.kinds, "open": change.open, "tag": tag}))
    return tags
