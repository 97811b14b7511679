"""Leaf-spine sites behind a shared core, with three VRFs, anycast gateways and templated ACLs.

A site's borders announce its summaries, and null-route them. A leaf has a subnet of each family in
each VRF, and a row of leaves shares a stretched one, whose gateway answers on each of them. Every
switch of a site has a route for each of its hosts. A leaf has an ACL on its server ports and one on
its uplinks. Each ends in a deny, and is its role's template filled in with the rack's subnets.

Why the labels hold: all paths to a rack's subnet meet the same ACL, and the entries for a stretched
subnet are alike across its row and never edited. A host's route agrees with its subnet's, or moves
in order. Faults are planted on loopbacks, which every ACL permits first, at a spine that is never
drained.
"""

import itertools
import random
from collections.abc import Iterator
from dataclasses import dataclass, field

from workload import (
    Action,
    Cabling,
    Change,
    Job,
    Json,
    Popular,
    ace,
    group,
    no_ace,
    no_route,
    route,
    v4,
    v6,
    via,
)

VRFS = ("default", "dmz", "storage")
DEFAULTS = ("0.0.0.0/0", "::/0")
SERVER_PORTS = [f"eth{number}" for number in range(1, 9)]
SERVICES: list[int | list[int]] = [22, 53, 80, 123, 389, 443, 2049, 3306, 5432, 9092, [8000, 8099]]
LOOPBACKS = 100 << 24 | 64 << 16
UP: Json = {"group": "up"}
SPINES, BORDERS, MOST_LEAVES, ROW, ROLES = 4, 2, 54, 6, 5


@dataclass(frozen=True)
class Subnet:
    site: int
    vrf: int
    number: int

    def address(self, family: int, host: int = 0, length: int | None = None) -> str:
        place = self.site << 8 | self.vrf << 6 | self.number
        if family == 4:
            return v4((10 << 24) + (place << 8 | host), length or 32)
        return v6(0xFD00 << 112 | place << 64 | host, length or 128)

    def prefix(self, family: int) -> str:
        return self.address(family, length=24 if family == 4 else 64)

    def summary(self, family: int) -> str:
        """The prefix that holds all of this VRF's subnets at the site."""
        return Subnet(self.site, self.vrf, 0).address(family, length=18 if family == 4 else 58)


@dataclass(frozen=True)
class Host:
    subnet: Subnet
    family: int
    number: int

    def route(self, action: Action) -> Json:
        return route(self.subnet.address(self.family, self.number), action, VRFS[self.subnet.vrf])

    def port(self) -> Json:
        return via(SERVER_PORTS[self.number % len(SERVER_PORTS)])


@dataclass(frozen=True)
class Term:
    """A line of a template. Its other address is the rack's own subnet."""

    inbound: bool
    action: str
    vrf: int
    family: int
    peer: str
    proto: int
    dport: int | list[int]


@dataclass
class Site:
    number: int
    borders: list[str]
    spines: list[str]
    leaves: list[str]
    racks: dict[Subnet, str] = field(default_factory=dict)
    rows: dict[Subnet, list[str]] = field(default_factory=dict)
    hosts: dict[Host, str] = field(default_factory=dict)

    def loopback(self, leaf: str) -> str:
        return v4(LOOPBACKS + (self.number << 8) + self.leaves.index(leaf))

    def summaries(self) -> Iterator[tuple[str, str]]:
        yield v4(LOOPBACKS + (self.number << 8), 24), "default"
        for vrf, family in itertools.product(range(len(VRFS)), (4, 6)):
            yield Subnet(self.number, vrf, 0).summary(family), VRFS[vrf]

    def towards(self, switch: str, leaves: list[str], local: Action) -> Action:
        if switch in leaves:
            return local
        if switch in self.spines:
            return via(*leaves)
        return {"group": "down"} if switch in self.borders else UP


class Sites:
    def __init__(self, seed: int, switches: int, rules: int) -> None:
        self.rng = rng = random.Random(seed)
        self.cabling = Cabling(VRFS)
        self.cores = [self.cabling.add(f"core{number}", ["isp"]) for number in range(2)]
        count = max(2, -(-(switches - 2) // (MOST_LEAVES + SPINES + BORDERS)))
        leaves = max(2, (switches - 2) // count - SPINES - BORDERS)
        self.sites = [self._site(number, leaves, rules * 3 // 4) for number in range(count)]
        self.site = {it: s for s in self.sites for it in s.borders + s.spines + s.leaves}
        self.leaves = [leaf for site in self.sites for leaf in site.leaves]
        self.role = {leaf: rng.randrange(ROLES) for leaf in self.leaves}
        self.templates = [[self._term() for _ in range(2 + rules // 15)] for _ in range(ROLES)]
        self.busy_site = Popular(rng, self.sites)
        self.busy_leaf = Popular(rng, self.leaves)
        self.movable = [[it for it in s.hosts if it.subnet in s.rows] for s in self.sites]
        self.last_move: dict[Host, Change] = {}
        self.rollout = self._rollouts()
        self.fault = self._faults()

    def _site(self, number: int, leaves: int, hosts: int) -> Site:
        add, rng = self.cabling.add, self.rng
        site = Site(
            number,
            [add(f"s{number}-border{it}", transit=True) for it in range(BORDERS)],
            [add(f"s{number}-spine{it}", transit=True) for it in range(SPINES)],
            [add(f"s{number}-leaf{it}", SERVER_PORTS) for it in range(leaves)],
        )
        self.cabling.join(self.cores, site.borders)
        self.cabling.join(site.spines, site.borders + site.leaves)
        for vrf, (at, leaf) in itertools.product(range(len(VRFS)), enumerate(site.leaves)):
            site.racks[Subnet(number, vrf, at)] = leaf
            site.rows.setdefault(Subnet(number, vrf, MOST_LEAVES + at // ROW), []).append(leaf)
        racks, rows = list(site.racks), list(site.rows)
        for at in range(max(1, hosts)):
            subnet = rng.choice(racks if at % 8 else rows)
            where = site.racks.get(subnet) or rng.choice(site.rows[subnet])
            site.hosts[self._host(subnet)] = where
        return site

    def _host(self, subnet: Subnet) -> Host:
        return Host(subnet, self.rng.choice((4, 4, 6)), self.rng.randrange(2, 255))

    def _term(self) -> Term:
        rng = self.rng
        vrf, family = rng.randrange(len(VRFS)), rng.choice((4, 4, 6))
        site = rng.choice(self.sites)
        far = Subnet(site.number, vrf, rng.randrange(len(site.leaves)))
        anywhere = DEFAULTS[family == 6]
        peers = (far.address(family, rng.randrange(2, 255)), far.prefix(family))
        peer = rng.choices((*peers, far.summary(family), anywhere), (3, 4, 2, 1))[0]
        dport = rng.choice(SERVICES) if rng.random() < 0.7 else rng.randrange(1024, 20000)
        action = "permit" if rng.random() < 0.9 else "deny"
        proto = rng.choice((6, 6, 17))
        return Term(rng.random() < 0.5, action, vrf, family, peer, proto, dport)

    def _filled_in(self, leaf: str, at: int, term: Term) -> Json:
        site = self.site[leaf]
        own = Subnet(site.number, term.vrf, site.leaves.index(leaf)).prefix(term.family)
        src, dst = (term.peer, own) if term.inbound else (own, term.peer)
        match = {"vrf": VRFS[term.vrf], "src": src, "dst": dst}
        ports = site.spines if term.inbound else SERVER_PORTS
        service = {"proto": term.proto, "dport": term.dport}
        return ace(f"term{at}", 10 + at, term.action, match | service, ports=ports)

    def _acls(self, leaf: str) -> Iterator[Json]:
        site, template = self.site[leaf], self.templates[self.role[leaf]]
        top = 20 + len(template)
        for name, ports, own in (("servers", SERVER_PORTS, "src"), ("uplinks", site.spines, "dst")):
            loopbacks = {"dst": v4(LOOPBACKS, 10)}
            yield ace(f"{name}-loopbacks", top + 1, "permit", loopbacks, ports=ports)
            stretched = (subnet for subnet, row in site.rows.items() if leaf in row)
            for subnet, family in itertools.product(stretched, (4, 6)):
                web = {"vrf": VRFS[subnet.vrf], own: subnet.prefix(family), "proto": 6}
                entry = f"{name}-row-{subnet.vrf}-v{family}"
                yield ace(entry, top, "permit", web | {"dport": 443}, ports=ports)
            yield ace(f"{name}-deny", 0, "deny", {}, ports=ports)
        yield from (self._filled_in(leaf, at, term) for at, term in enumerate(template))

    def tables(self, switch: str) -> Iterator[Json]:
        core = switch in self.cores
        for vrf, dst in itertools.product(VRFS, DEFAULTS):
            yield route(dst, via("isp") if core else UP, vrf)
        if core:
            for site in self.sites:
                yield from (route(dst, via(*site.borders), vrf) for dst, vrf in site.summaries())
            return
        site = self.site[switch]
        if switch in site.borders:
            yield from (group("up", self.cores), group("down", site.spines))
            yield from (route(dst, "discard", vrf) for dst, vrf in site.summaries())
        elif switch in site.spines:
            yield group("up", site.borders)
        else:
            yield group("up", site.spines)
            yield from self._acls(switch)
        for leaf in site.leaves:
            yield route(site.loopback(leaf), site.towards(switch, [leaf], "deliver"))
        subnets = {subnet: [leaf] for subnet, leaf in site.racks.items()} | site.rows
        for (subnet, leaves), family in itertools.product(subnets.items(), (4, 6)):
            action = site.towards(switch, leaves, "deliver")
            yield route(subnet.prefix(family), action, VRFS[subnet.vrf])
            if switch in leaves:
                yield route(subnet.address(family, 1), "deliver", VRFS[subnet.vrf])
        for host, leaf in site.hosts.items():
            yield host.route(site.towards(switch, [leaf], host.port()))

    def jobs(self) -> list[Job]:
        return [
            Job("host", 0.80, self._learn_or_age),
            Job("move", 0.09, self._move),
            Job("template", 0.105, lambda: itertools.islice(self.rollout, 8)),
            Job("drain", 0.001, self._drain),
            Job("fault", 0.004, lambda: [next(self.fault)]),
        ]

    def _learn_or_age(self) -> Iterator[Change]:
        site = self.busy_site.draw()
        subnet, leaf = self.rng.choice(list(site.racks.items()))
        host = self._host(subnet)
        aged = site.hosts.pop(host, None)
        if not aged:
            site.hosts[host] = leaf
        withdrawal = no_route(subnet.address(host.family, host.number), VRFS[subnet.vrf])
        for switch in site.spines + site.borders + site.leaves:
            learnt = host.route(site.towards(switch, [leaf], host.port()))
            yield Change(switch, [withdrawal if aged else learnt])

    def _move(self) -> Iterator[Change]:
        site = self.busy_site.draw()
        host = self.rng.choice(self.movable[site.number])
        old, new = site.hosts[host], self.rng.choice(site.rows[host.subnet])
        earlier = [self.last_move[host]] if host in self.last_move else []
        yield (arrival := Change(new, [host.route(host.port())], earlier))
        if old != new:
            spines = [Change(spine, [host.route(via(new))], [arrival]) for spine in site.spines]
            site.hosts[host] = new
            self.last_move[host] = Change(old, [host.route(UP)], spines)
            yield from (*spines, self.last_move[host])

    def _rollouts(self) -> Iterator[Change]:
        """Edits a few lines of a template, and renders it again on each leaf of that role."""
        while True:
            role = self.role[self.busy_leaf.draw()]
            template = self.templates[role]
            lines = self.rng.sample(range(len(template)), self.rng.choice((1, 1, 1, 2)))
            for at in lines:
                template[at] = self._term()
            for leaf in self.leaves:
                if self.role[leaf] == role:
                    yield Change(leaf, [self._filled_in(leaf, at, template[at]) for at in lines])

    def _drain(self) -> Iterator[Change]:
        leaf = self.busy_leaf.draw()
        spines = self.site[leaf].spines
        yield Change(leaf, [group("up", spines[: self.rng.randint(2, SPINES)])])

    def _faults(self) -> Iterator[Change]:
        while True:
            leaf = self.rng.choice(self.leaves)
            spine, dst = self.site[leaf].spines[0], self.site[leaf].loopback(leaf)
            right = route(dst, via(leaf))
            kind, fault, repair = self.rng.choice(
                [
                    ("loop", no_route(dst), right),
                    ("black_hole", route(dst, "discard"), right),
                    ("inconsistent", ace("typo", 1, "deny", {"dst": dst}), no_ace("typo")),
                ]
            )
            yield Change(spine, [fault], kinds=[kind])
            yield Change(spine, [repair])
