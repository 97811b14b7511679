"""A Kubernetes cluster whose nodes are routers, and whose network policy is nearly all its rules.

A node announces a block of pod addresses to its rack's switch, and null-routes the block's unused
part, as Calico does. A pod's port denies by default in both directions. A policy lets one service
call another, and becomes a permit for each pair of their pods, on the nodes of both. When a pod is
replaced it gets another address, so every node with a peer of it edits its permits.

Why the labels hold: a pod loses its permits before its route, so nothing that is delivered is then
lost. Faults are planted on the nodes' own addresses, which no pod may reach, one after another.
"""

import random
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field

from workload import (
    Cabling,
    Change,
    Job,
    Json,
    Popular,
    ace,
    no_ace,
    no_route,
    route,
    v4,
    via,
)

NODES = 172 << 24 | 16 << 16
PODS = 10 << 24
BLOCK, RACK, CALLS = 64, 40, 4


@dataclass(eq=False)
class Service:
    dport: int
    pods: list["Pod"] = field(default_factory=list)
    calls: list["Service"] = field(default_factory=list)
    callers: list["Service"] = field(default_factory=list)


@dataclass(eq=False)
class Pod:
    node: str
    port: str
    address: int
    service: Service

    def permit(self, client: "Pod", server: "Pod") -> Json:
        """The entry on this pod's port for a pair that it is one of."""
        stage = "in" if self is client else "out"
        pair = {"src": v4(client.address), "dst": v4(server.address)}
        match = {**pair, "proto": 6, "dport": server.service.dport}
        name = f"{stage}-{client.address:x}-{server.address:x}"
        return ace(name, 10, "permit", match, stage=stage, ports=[self.port])

    def pairs(self) -> Iterator[tuple["Pod", "Pod"]]:
        yield from ((self, server) for it in self.service.calls for server in it.pods)
        yield from ((client, self) for it in self.service.callers for client in it.pods)

    def route(self) -> Json:
        return route(v4(self.address), via(self.port))


class Nodes:
    def __init__(self, seed: int, switches: int, rules: int) -> None:
        self.rng: random.Random = random.Random(seed)
        rng = self.rng
        self.cabling = cabling = Cabling()
        spines, racks = min(8, 2 + switches // 300), max(2, switches // (RACK + 1))
        self.spines = [cabling.add(f"spine{it}", ["wan"]) for it in range(spines)]
        self.tors = [cabling.add(f"tor{it}", transit=True) for it in range(racks)]
        cabling.join(self.spines, self.tors)
        ports = [f"pod{it}" for it in range(min(40, 2 + rules // 150))]
        count = max(racks, switches - spines - racks)
        self.number = {cabling.add(f"node{it}", ports): it for it in range(count)}
        self.tor = {node: self.tors[it % racks] for node, it in self.number.items()}
        for node, tor in self.tor.items():
            cabling.join([tor], [node])
        self.pods: dict[str, list[Pod]] = {node: [] for node in self.number}
        places = rng.sample(
            [(node, it) for node in self.number for it in ports], count * len(ports)
        )
        replicas = max(1, round(rules / len(ports) / (2 * CALLS)))
        self.services: list[Service] = []
        while places:
            service = Service(rng.choice((80, 443, 5432, 6379, 8080, 9090, 50051)))
            for _ in range(min(len(places), round(replicas * rng.uniform(0.2, 1.8)) or 1)):
                node, port = places.pop()
                service.pods.append(pod := Pod(node, port, self._free_address(node), service))
                self.pods[node].append(pod)
            self.services.append(service)
        self.busy_service = Popular(rng, self.services)
        for service in self.services:
            for callee in rng.sample(self.services, min(CALLS, len(self.services))):
                if callee is not service:
                    service.calls.append(callee)
                    callee.callers.append(service)
        self.fault = self._faults()

    def _block(self, node: str) -> int:
        return PODS + self.number[node] * BLOCK

    def _address(self, node: str) -> str:
        return v4(NODES + self.number[node])

    def _free_address(self, node: str) -> int:
        block = range(self._block(node), self._block(node) + BLOCK)
        free: list[int] = sorted({*block} - {pod.address for pod in self.pods[node]})
        return self.rng.choice(free)

    def tables(self, switch: str) -> Iterator[Json]:
        if switch in self.number:
            yield route("0.0.0.0/0", via(self.tor[switch]))
            yield route(self._address(switch), "deliver")
            yield route(v4(self._block(switch), 26), "discard")
            for stage in ("in", "out"):
                ports = [pod.port for pod in self.pods[switch]]
                yield ace(f"{stage}-deny", 0, "deny", {}, stage=stage, ports=ports)
            for pod in self.pods[switch]:
                yield pod.route()
                yield from (pod.permit(*pair) for pair in pod.pairs())
            return
        spine = switch in self.spines
        yield route("0.0.0.0/0", via("wan") if spine else via(*self.spines))
        for node, tor in self.tor.items():
            if spine or tor == switch:
                for dst in (self._address(node), v4(self._block(node), 26)):
                    yield route(dst, via(tor if spine else node))

    def jobs(self) -> list[Job]:
        return [
            Job("pod", 0.898, self._replace_pod),
            Job("policy", 0.1, self._edit_policy),
            Job("fault", 0.002, lambda: [next(self.fault)]),
        ]

    @staticmethod
    def _program(pairs: list[tuple[Pod, Pod]], allow: bool) -> Iterator[Change]:
        ops: dict[str, list[Json]] = defaultdict(list)
        for pair in pairs:
            for pod in pair:
                entry = pod.permit(*pair)
                ops[pod.node].append(entry if allow else no_ace(entry["id"]))
        return (Change(node, its) for node, its in ops.items())

    def _replace_pod(self) -> Iterator[Change]:
        pod = self.rng.choice(self.busy_service.draw().pods)
        yield from self._program(list(pod.pairs()), False)
        yield Change(pod.node, [no_route(v4(pod.address))])
        pod.address = self._free_address(pod.node)
        yield Change(pod.node, [pod.route()])
        yield from self._program(list(pod.pairs()), True)

    def _edit_policy(self) -> Iterator[Change]:
        """A service stops calling one service, or starts calling another."""
        service, callee = self.busy_service.draw(), self.rng.choice(self.services)
        if callee is service:
            return
        if len(service.calls) >= CALLS:
            callee = self.rng.choice(service.calls)
        allow = callee not in service.calls
        edit = list.append if allow else list.remove
        edit(service.calls, callee)
        edit(callee.callers, service)
        yield from self._program([(a, b) for a in service.pods for b in callee.pods], allow)

    def _faults(self) -> Iterator[Change]:
        last: list[Change] = []
        while True:
            node = self.rng.choice(list(self.number))
            tor, dst = self.tor[node], self._address(node)
            deny = ace("typo", 1, "deny", {"dst": dst})
            kind, switch, fault, repair = self.rng.choice(
                [
                    ("loop", tor, no_route(dst), route(dst, via(node))),
                    ("black_hole", node, route(dst, "discard"), route(dst, "deliver")),
                    ("inconsistent", self.spines[0], deny, no_ace("typo")),
                ]
            )
            yield Change(switch, [fault], last, kinds=[kind])
            last = [Change(switch, [repair])]
            yield last[0]
