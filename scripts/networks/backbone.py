"""A carrier's backbone: cities on a ring of fibre with short cuts, in one link-state area.

A city has two core routers, one in each plane, and edge routers that are cabled to both. A span of
fibre carries both planes' links. Every router has every customer's prefix, which points at a group
for its edge router, as with BGP's prefix-independent convergence. A cut takes a span's ports down,
and then each core router rewrites its groups and its routes to loopbacks in one step.

Why the labels hold: one span is cut at a time, and each event follows the whole of the last.
Routers converge in no fixed order, so whether such a step loops or loses packets is left open. A
customer's longer prefix acts as the prefix around it does. Faults are planted at a prefix's own
edge router.
"""

import heapq
import random
from collections.abc import Iterator
from dataclasses import dataclass

from workload import (
    Cabling,
    Change,
    Job,
    Json,
    Popular,
    ace,
    group,
    no_route,
    route,
    v4,
    v6,
    via,
)

CUSTOMER_PORTS = [f"customer{number}" for number in range(4)]
LOOPBACKS = 10 << 24
PLANES = (0, 1)
Span = tuple[int, int]
NextCities = list[list[tuple[int, ...]]]  # by destination, and then by the city that forwards


@dataclass(frozen=True)
class Prefix:
    number: int
    edge: str

    def text(self, part: int | None = None) -> str:
        """The prefix, or one of its sixteen parts."""
        longer = 0 if part is None else 4
        if self.number % 5:
            return v4((16 << 24) + (self.number << 12 | (part or 0) << 8), 20 + longer)
        return v6(0x2A << 120 | self.number << 96 | (part or 0) << 92, 32 + longer)

    def route(self, router: str, part: int | None = None) -> Json:
        port = via(CUSTOMER_PORTS[self.number % len(CUSTOMER_PORTS)])
        return route(self.text(part), port if router == self.edge else {"group": self.edge})


def core(city: int, plane: int) -> str:
    return f"c{city}-p{plane}"


class Backbone:
    def __init__(self, seed: int, switches: int, rules: int) -> None:
        self.rng = rng = random.Random(seed)
        self.cabling = cabling = Cabling()
        self.cities = cities = range(max(4, switches // 8))
        self.edges: list[list[str]] = [[] for _ in cities]
        large = Popular(rng, cities)
        for at in range(max(len(cities), switches - 2 * len(cities))):
            city = at if at in cities else rng.choice((large.draw(), rng.choice(cities)))
            name = f"c{city}-pe{len(self.edges[city])}"
            self.edges[city].append(cabling.add(name, CUSTOMER_PORTS))
        self.city = {edge: city for city in cities for edge in self.edges[city]}
        self.prefixes = [Prefix(number, edge) for number, edge in enumerate(self.city)]
        spoilable = len(self.prefixes)
        busy_edge = Popular(rng, list(self.city))
        last = max(2 * spoilable, rules - 2 * switches)
        self.prefixes += [Prefix(number, busy_edge.draw()) for number in range(spoilable, last)]
        self.plane = {core(city, plane): plane for city in cities for plane in PLANES}
        for city in cities:
            pair = [cabling.add(core(city, plane)) for plane in PLANES]
            self.city.update(dict.fromkeys(pair, city))
            cabling.join(pair, self.edges[city])
        self.loopback = {it: v4(LOOPBACKS + at) for at, it in enumerate(self.city)}
        self.metric = self._lay_fibre()
        self.next_cities = self._shortest_paths(None)
        self.busy_prefix = Popular(rng, self.prefixes[spoilable:])
        self.announced: set[tuple[Prefix, int]] = set()
        self.event = self._cuts_and_splices()
        self.fault = self._faults(self.prefixes[:spoilable])

    def _lay_fibre(self) -> dict[Span, int]:
        rng, count = self.rng, len(self.cities)
        metric: dict[Span, int] = {}
        for city in self.cities:
            reach = rng.randint(2, max(2, count // rng.choice((3, 12, 12))))
            for length in (1, reach) if rng.random() < 0.6 else (1,):
                a, b = sorted((city, (city + length) % count))
                metric[a, b] = 10 * rng.randint(1, 3) + 10 * (length // 3)
        for a, b in metric:
            for plane in PLANES:
                self.cabling.join([core(a, plane)], [core(b, plane)])
        return metric

    def _shortest_paths(self, cut: Span | None) -> NextCities:
        near: list[dict[int, int]] = [{} for _ in self.cities]
        for (a, b), metric in self.metric.items():
            if (a, b) != cut:
                near[a][b] = near[b][a] = metric
        table = []
        for goal in self.cities:
            far, queue = dict[int, int](), [(0, goal)]
            while queue:
                distance, city = heapq.heappop(queue)
                if city not in far:
                    far[city] = distance
                    for other, metric in near[city].items():
                        heapq.heappush(queue, (distance + metric, other))
            table.append(
                [
                    tuple(it for it, metric in near[city].items() if far[it] + metric == far[city])
                    for city in self.cities
                ]
            )
        return table

    def _igp(self, router: str, goal: int) -> Iterator[Json]:
        """A router's groups and routes for the routers of one city. The planes don't mix."""
        city, plane = self.city[router], self.plane.get(router)
        planes = PLANES if plane is None else (plane,)
        for other in self.edges[goal] + [core(goal, it) for it in planes]:
            if other == router:
                yield route(self.loopback[router], "deliver")
                continue
            if plane is None:
                ports = [core(city, it) for it in PLANES if self.plane.get(other, it) == it]
            else:
                ports = [core(it, plane) for it in self.next_cities[goal][city]] or [other]
            if other not in self.plane:
                yield group(other, ports)
            yield route(self.loopback[other], via(*ports))

    def tables(self, switch: str) -> Iterator[Json]:
        for goal in self.cities:
            yield from self._igp(switch, goal)
        yield from (prefix.route(switch) for prefix in self.prefixes)
        if switch not in self.plane:
            for end in ("src", "dst"):
                match = {end: v4(LOOPBACKS, 8)}
                yield ace(f"infrastructure-{end}", 10, "deny", match, ports=CUSTOMER_PORTS)

    def jobs(self) -> list[Job]:
        return [
            Job("bgp", 0.994, self._announce_or_withdraw),
            Job("fibre", 0.005, lambda: next(self.event)),
            Job("fault", 0.001, lambda: [next(self.fault)]),
        ]

    def _announce_or_withdraw(self) -> Iterator[Change]:
        prefix, part = key = self.busy_prefix.draw(), self.rng.randrange(16)
        self.announced ^= {key}
        withdrawal = no_route(prefix.text(part))
        for router in self.rng.sample(list(self.city), len(self.city)):
            op = prefix.route(router, part) if key in self.announced else withdrawal
            yield Change(router, [op])

    def _ports(self, near: int, far: int, up: bool, after: list[Change]) -> list[Change]:
        op = {"op": "set_port", "up": up}
        return [Change(core(near, it), [op | {"port": core(far, it)}], after) for it in PLANES]

    def _converge(self, cut: Span | None, after: list[Change]) -> list[Change]:
        old, self.next_cities = self.next_cities, self._shortest_paths(cut)
        changes = []
        for router in self.rng.sample(list(self.plane), len(self.plane)):
            city = self.city[router]
            moved = [it for it in self.cities if old[it][city] != self.next_cities[it][city]]
            if ops := [op for goal in moved for op in self._igp(router, goal)]:
                changes.append(Change(router, ops, after, open=("loop", "black_hole")))
        return changes

    def _cuts_and_splices(self) -> Iterator[list[Change]]:
        last: list[Change] = []
        while True:
            # Only a span that is the one way between its ends is sure to lose packets.
            spans = [(a, b) for a, b in self.metric if self.next_cities[b][a] == (b,)]
            load = [sum(b in towards[a] for towards in self.next_cities) for a, b in spans]
            a, b = span = self.rng.choices(spans, load)[0]
            dark = self._ports(a, b, False, last)
            for change in dark:
                change.kinds = ["black_hole"]
            far_end = self._ports(b, a, False, dark)
            last = self._converge(span, far_end)
            yield dark + far_end + last
            lit = self._ports(a, b, True, last) + self._ports(b, a, True, last)
            last = self._converge(None, lit)
            yield lit + last

    def _faults(self, prefixes: list[Prefix]) -> Iterator[Change]:
        while True:
            prefix = self.rng.choice(prefixes)
            yield Change(prefix.edge, [route(prefix.text(), "discard")], kinds=["black_hole"])
            yield Change(prefix.edge, [prefix.route(prefix.edge)])
