"""A controller that gates random routes, shuts and denies, and installs those that pass."""

import json
import random
import shutil
from collections import Counter
from pathlib import Path

from lab import (
    FPM_ROUTER,
    HOST_BYTES,
    RACKS,
    ROUTERS,
    Json,
    Lab,
    configure,
    gateway_of,
    links_of,
    say,
    sh,
    until,
)
from pings import lost_flows


class Controller:
    def __init__(self, lab: Lab, seed: int) -> None:
        self.lab = lab
        self.random = random.Random(seed)
        self.outcomes: Counter[str] = Counter()
        # The lines of FRR's configuration, or none for a route that went straight to the kernel.
        self.routes: dict[tuple[str, str], list[str]] = {}
        self.denies: list[tuple[str, str]] = []
        self.shuts: set[tuple[str, str]] = set()

    def submit(self, line: str, what: str) -> Json:
        """Returns the verdict. Under one key, a line is sent until it is decided."""
        key, verdict = f"change-{self.outcomes.total()}", {}

        def is_decided() -> bool:
            done = self.lab.run("submit", "--json", "--if-safe", "--key", key, "-", text=line)
            verdict.update(json.loads(done.stdout or "{}"))
            return "recorded" in verdict or verdict.get("result") == "refused"

        until(f"{what} is decided", is_decided)
        reason = verdict["reason"] if verdict["result"] == "unknown" else verdict["result"]
        reason = "expected" if verdict.get("expected") else reason
        self.outcomes[reason] += 1
        with open("gated.jsonl", "a") as record:
            print(line.strip(), json.dumps(verdict), sep="\n", file=record)
        more = verdict.get("detail") or (verdict["reason"] if reason == "refused" else "")
        say(f"  {what}: {reason} {more}")
        return verdict

    def passes(self, router: str, op: Json, *expected: Json) -> bool:
        what = " ".join(str(it) for it in [router, *op.values()])
        line = json.dumps({"switch": router, "ops": [op], "expect": expected})
        return bool(self.submit(line, what).get("recorded"))

    def must_lose_nothing(self) -> None:
        """What passed may lose only the pings that a deny was meant for."""
        denied = {dst for _, dst in self.denies}
        lost = [it for it in lost_flows() if it.dst not in denied]
        assert not lost, f"a wrong `safe`: {lost}"

    def work(self, steps: int, routers: list[str] = ROUTERS) -> None:
        for _ in range(steps):
            router, rack = self.random.choice(routers), self.random.choice(RACKS)
            links, byte = links_of(router), self.random.choice(HOST_BYTES[1:])
            draw = self.random.random()
            if draw < 0.55:
                ports = self.random.sample(links, self.random.choice([0, 1, 1, 1, 1, 2, 2]))
                if router.startswith("spine") and self.random.random() < 0.5:
                    ports = [f"down{rack}"]
                has_passed = self.route(router, f"10.1.{rack}.{byte & 192}/26", ports)
            elif draw < 0.65 and self.routes:
                has_passed = self.unroute(*self.random.choice(sorted(self.routes)))
            elif draw < 0.75:
                port = self.random.choice(links)
                has_passed = self.set_port(router, port, up=(router, port) in self.shuts)
            elif draw < 0.9 or not self.denies:
                has_passed = self.deny(router, f"10.1.{rack}.{byte}")
            else:
                has_passed = self.undeny(*self.random.choice(self.denies))
            if has_passed:
                self.must_lose_nothing()

    def take_all_back(self) -> None:
        """A step that is unsafe now may be safe after the others."""

        def is_done() -> bool:
            for router, port in sorted(self.shuts):
                self.set_port(router, port, up=True)
            for router, dst in self.denies[::-1]:
                self.undeny(router, dst)
            for router, dst in list(self.routes)[::-1]:
                self.unroute(router, dst)
            return not (self.shuts or self.denies or self.routes)

        until("the controller's rules are gone", is_done)
        self.must_lose_nothing()

    def route(self, router: str, dst: str, ports: list[str]) -> bool:
        """A route that is there already is withdrawn instead. None goes by a dead link."""
        if (router, dst) in self.routes:
            return self.unroute(router, dst)
        links = sh(router, "ip -brief link").splitlines()
        if any(it.startswith(tuple(ports)) and " UP " not in it for it in links):
            return False
        action = {"ports": sorted(ports)} if ports else "discard"
        if not self.passes(router, {"op": "set_route", "dst": dst, "action": action}):
            return False
        gateways = [gateway_of(router, it) for it in ports]
        if router == FPM_ROUTER or self.random.random() < 0.5:
            lines = [f"ip route {dst} {it}" for it in gateways or ["blackhole"]]
            configure(router, *lines)
            until("FRR installs it", lambda: sh(router, f"ip route show {dst}"))
        else:
            lines, hops = [], " ".join(f"nexthop via {it}" for it in gateways)
            sh(router, f"ip route add {dst} {hops}" if hops else f"ip route add blackhole {dst}")
        self.routes[router, dst] = lines
        return True

    def unroute(self, router: str, dst: str) -> bool:
        if not self.passes(router, {"op": "delete_route", "dst": dst}):
            return False
        if lines := self.routes.pop((router, dst)):
            configure(router, *[f"no {it}" for it in lines])
            until("FRR removes it", lambda: not sh(router, f"ip route show {dst}"))
        else:
            sh(router, f"ip route flush exact {dst}")
        return True

    def gate_port(self, router: str, port: str, up: bool) -> bool:
        link = {"kind": "black_hole", "match": {"dst": f"{gateway_of(router, port)}/31"}}
        return self.passes(router, {"op": "set_port", "port": port, "up": up}, link)

    def set_port(self, router: str, port: str, up: bool) -> bool:
        if not self.gate_port(router, port, up):
            return False
        sh(router, f"ip link set dev {port} {'up' if up else 'down'}")
        (self.shuts.discard if up else self.shuts.add)((router, port))
        return True

    def deny(self, router: str, dst: str) -> bool:
        if (router, dst) in self.denies:
            return self.undeny(router, dst)
        name = f"deny-{self.outcomes.total()}"
        op = {"op": "set_filter", "id": name, "priority": 1, "match": {"dst": dst}}
        if not self.passes(router, op | {"action": "deny"}):
            return False
        sh(router, f"nft insert rule inet filter forward ip daddr {dst} drop")
        self.denies.append((router, dst))
        return True

    def undeny(self, router: str, dst: str) -> bool:
        rules = json.loads(sh(router, "nft -j list ruleset"))["nftables"]
        [rule] = [it for it in rules if f'"{dst}"' in json.dumps(it)]
        rules.remove(rule)
        shutil.rmtree("next", ignore_errors=True)
        Path("next").mkdir()
        Path("next/nft.json").write_text(json.dumps({"nftables": rules}))
        proposal = sh(router, f"{self.lab.binary} agent --switch {router} --propose next")
        if not self.submit(proposal, f"{router} proposes to permit {dst}").get("recorded"):
            return False
        sh(router, f"nft delete rule inet filter forward handle {rule['rule']['handle']}")
        self.denies.remove((router, dst))
        return True
