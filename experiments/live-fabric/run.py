#!/usr/bin/env python3
"""Runs a live FRR fabric through restarts and a restore, with real pings as the judge.

    sudo experiments/live-fabric/run.py target/debug/hopcheck /tmp/fabric [--seed N] [SCENE...]

It needs FRR, nftables, iproute2 and ping, and runs in namespaces of its own. The folder must be
new, and is left with each process's output. It fails on a wrong `safe`, a false page or a missing
one. All the scenes take about ten minutes.
"""

import argparse
import os
import shutil
import signal
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from controller import Controller
from lab import (
    DAEMONS,
    FPM_ROUTER,
    LOG_NODES,
    NODES,
    PLANES,
    RACKS,
    Lab,
    bgp_of,
    configure,
    gateway_of,
    has_converged,
    say,
    sh,
    until,
)
from pings import lost_flows, until_traces_agree

FAULT, BLIND, UNMODELLED = "HopcheckFault", "HopcheckBlindSpot", "HopcheckUnmodelled"
# Longer than the default `--after`, so that a page which is due has come.
PAGES_DUE_S = 13


class Scenes:
    def __init__(self, lab: Lab, controller: Controller, old_binary: str | None) -> None:
        self.lab, self.pager, self.controller = lab, lab.pager, controller
        self.old_binary = old_binary

    @contextmanager
    def paging_only(self, *names: str) -> Iterator[None]:
        """Afterwards all must be well again, and be known to be."""
        self.pager.begun.clear()
        yield
        self.lab.until_whole()
        until("BGP converges", has_converged)
        until_traces_agree(self.lab)
        time.sleep(PAGES_DUE_S)
        until("every alert is resolved", self.pager.is_silent)
        false = [it for it in self.pager.begun if it["labels"]["alertname"] not in names]
        assert not false, f"a false page: {false}"
        self.controller.must_lose_nothing()
        self.lab.must("faults")

    @contextmanager
    def meanwhile(self, trouble: Callable[[], None]) -> Iterator[Future[None]]:
        with ThreadPoolExecutor() as pool:
            yield (future := pool.submit(trouble))
            future.result()

    def work_through(self, trouble: Callable[[], None]) -> None:
        with self.meanwhile(trouble) as future:
            while not future.done():
                self.controller.work(1)
        self.lab.until_whole()
        self.controller.work(5)
        until_traces_agree(self.lab)
        self.controller.take_all_back()

    def must_page(self) -> None:
        until("pings are lost", lost_flows)
        until("the outage pages", lambda: self.pager.fires(FAULT))

    def must_go_on_paging(self) -> None:
        end = time.monotonic() + PAGES_DUE_S
        while time.monotonic() < end:
            assert self.pager.fires(FAULT), "an alert ended amid its outage"
            time.sleep(0.05)
        assert lost_flows()
        assert self.lab.run("faults").returncode == 1

    def must_resolve(self) -> None:
        until("no ping is lost", lambda: not lost_flows())
        until("the page is resolved", lambda: not self.pager.fires(FAULT))

    def announce(self, leaf: str, is_announced: bool) -> None:
        line = f"{'' if is_announced else 'no '}network 10.1.{leaf[-1]}.0/24"
        configure(leaf, bgp_of(leaf), "address-family ipv4", line)

    def drain(self, leaf: str, port: str, is_drained: bool) -> None:
        line = f"{'' if is_drained else 'no '}neighbor {gateway_of(leaf, port)} shutdown"
        configure(leaf, bgp_of(leaf), line)

    def restart_nodes(self) -> None:
        for name in NODES:
            self.lab.kill(name)
            time.sleep(1)
            self.lab.start_node(name)
            self.lab.until_whole()

    def restore(self, backup: str, lost_disks: list[str], meanwhile: Callable[[], None]) -> None:
        self.lab.kill(*LOG_NODES)
        for name in lost_disks:
            shutil.rmtree(name)
        meanwhile()
        self.lab.must("log", "restore", "--config", "cluster.toml", "--name", "log1", backup)
        for name in LOG_NODES:
            self.lab.start_node(name)
        self.lab.until_whole()

    def scene_calm(self) -> None:
        with self.paging_only():
            self.controller.work(30)
            until_traces_agree(self.lab)
            self.controller.take_all_back()
        assert self.controller.outcomes["safe"] >= 15, "too little passes"

    def scene_maintenance(self) -> None:
        with self.paging_only():
            assert not self.controller.set_port("leaf1", "up1", up=False)
            self.drain("leaf1", "up1", True)
            until("the shut passes", lambda: self.controller.set_port("leaf1", "up1", up=False))
            self.controller.work(10)
            time.sleep(PAGES_DUE_S)
            self.controller.take_all_back()
            self.drain("leaf1", "up1", False)

    def scene_shuts_under_routes(self) -> None:
        """BGP has left the link, but the controller's routes may still use it."""
        draw = self.controller.random
        with self.paging_only():
            for _ in range(5):
                rack, plane = draw.choice(RACKS), draw.choice(PLANES)
                ends = [(f"leaf{rack}", f"up{plane}"), (f"spine{plane}", f"down{rack}")]
                self.drain(*ends[0], True)
                until_traces_agree(self.lab)
                self.controller.work(6, [ends[0][0]])
                for router, port in draw.sample(ends, 2):
                    if (router, port) not in self.controller.shuts:
                        self.controller.set_port(router, port, up=False)
                    self.controller.must_lose_nothing()
                    self.controller.work(3, [router])
                self.controller.take_all_back()
                self.drain(*ends[0], False)
                until("BGP converges", has_converged)

    def scene_agents_restart(self) -> None:
        def restart_agents() -> None:
            for router in ["leaf1", "spine1", "leaf2", FPM_ROUTER, "leaf3"]:
                self.lab.kill(f"{router}/agent")
                time.sleep(0.5)
                self.lab.start_agent(router)
                time.sleep(3)

        with self.paging_only(BLIND, UNMODELLED):
            self.work_through(restart_agents)

    def scene_outage_with_no_agent(self) -> None:
        with self.paging_only(BLIND, FAULT):
            self.lab.kill("spine1/agent")
            sh("spine1", "ip route add blackhole 10.1.2.0/25")
            until("the blind spot pages", lambda: self.pager.fires(BLIND))
            assert not self.controller.route("leaf1", "10.1.2.64/26", ["up1"])
            self.lab.start_agent("spine1")
            self.must_page()
            until_traces_agree(self.lab)
            sh("spine1", "ip route del blackhole 10.1.2.0/25")

    def scene_spines_restart(self) -> None:
        for router, daemons in [("spine1", ["bgpd"]), ("spine1", DAEMONS), (FPM_ROUTER, DAEMONS)]:
            with self.paging_only(*[BLIND, UNMODELLED] * (router == FPM_ROUTER)):
                self.lab.kill(*[f"{router}/{it}" for it in daemons])
                time.sleep(PAGES_DUE_S)
                self.controller.must_lose_nothing()
                for daemon in daemons:
                    self.lab.start_daemon(router, daemon)

    def scene_nodes_restart(self) -> None:
        with self.paging_only():
            self.work_through(self.restart_nodes)

    def scene_outages(self) -> None:
        with self.paging_only(FAULT):
            self.announce("leaf2", False)
            self.must_page()
            with self.meanwhile(self.restart_nodes) as future:
                while not future.done():
                    assert self.pager.fires(FAULT), "an alert ended amid its outage"
                    time.sleep(0.05)
            self.must_go_on_paging()
            self.announce("leaf2", True)
            self.must_resolve()

            self.lab.kill("leaf3/bgpd")
            self.must_page()
            until_traces_agree(self.lab)
            self.lab.start_daemon("leaf3", "bgpd")
            self.must_resolve()

            for state, outcome in [("down", self.must_page), ("up", self.must_resolve)]:
                sh("leaf1", f"ip link set dev host {state}")
                outcome()

    def scene_restore_when_well(self) -> None:
        with self.paging_only(BLIND):
            self.controller.work(8)
            self.lab.must("log", "backup", "--config", "cluster.toml", "backup-well")
            self.controller.work(8)
            self.work_through(lambda: self.restore("backup-well", LOG_NODES, lambda: time.sleep(2)))

    def scene_restore_amid_an_outage(self) -> None:
        with self.paging_only(BLIND, FAULT):
            self.lab.must("log", "backup", "--config", "cluster.toml", "backup-amid")
            self.announce("leaf2", False)
            self.must_page()
            self.restore("backup-amid", ["log1"], lambda: None)
            self.must_go_on_paging()
            self.announce("leaf2", True)
            self.must_resolve()

            self.restore("backup-amid", LOG_NODES, lambda: self.announce("leaf3", False))
            self.must_page()
            self.announce("leaf3", True)

    def scene_restore_of_a_mended_outage(self) -> None:
        with self.paging_only(FAULT):
            self.announce("leaf2", False)
            self.must_page()
            self.lab.must("log", "backup", "--config", "cluster.toml", "backup-mended")
            self.announce("leaf2", True)
        with self.paging_only(BLIND):
            self.restore("backup-mended", LOG_NODES, lambda: None)

    def scene_restore_under_pending_values(self) -> None:
        """One route is never installed, and an outage takes another's place while no agent runs."""

        def gate(router: str, dst: str) -> bool:
            op = {"op": "set_route", "dst": dst, "action": {"ports": ["up1"]}}
            return self.controller.passes(router, op)

        def break_leaf2() -> None:
            self.lab.kill("leaf2/agent")
            sh("leaf2", "ip route add blackhole 10.1.3.64/26")
            self.lab.start_agent("leaf2")

        with self.paging_only(BLIND, UNMODELLED, FAULT):
            assert gate("leaf2", "10.1.3.64/26")
            self.lab.must("log", "backup", "--config", "cluster.toml", "backup-pending")
            assert gate("leaf1", "10.1.3.128/26")
            self.restore("backup-pending", LOG_NODES, break_leaf2)
            self.must_page()
            until_traces_agree(self.lab)
            until("it is given up", lambda: "10.1.3.128/26" not in self.lab.must("show", "leaf1"))
            sh("leaf2", "ip route del blackhole 10.1.3.64/26")
            assert self.controller.route("leaf1", "10.1.3.128/26", ["up2"])
            self.controller.take_all_back()

    def scene_shut_with_no_agent(self) -> None:
        """The far end's report of the shut must not come after the record has opened the link."""
        with self.paging_only():
            self.drain("leaf1", "up1", True)
            until("it is drained", lambda: "10.1.1.0/24" not in self.lab.must("show", "spine1"))
            self.lab.must("switch", "agentless", "--reason", "the controller reports it", "spine1")
            self.lab.kill("spine1/agent")
            self.lab.must("switch", "retire", "--reason", "its agent is gone", "spine1")
            until("the shut passes", lambda: self.controller.gate_port("spine1", "down1", up=False))
            assert not self.controller.set_port("spine1", "down1", up=True)
            sh("spine1", "ip link set dev down1 down")
            until("it opens", lambda: self.controller.set_port("spine1", "down1", up=True), 10)
            self.lab.start_agent("spine1")
            self.drain("leaf1", "up1", False)

    def scene_old_agent(self) -> None:
        if not self.old_binary:
            return say("  skipped: it needs --old")
        with self.paging_only(FAULT):
            self.lab.kill("leaf1/agent")
            self.lab.start_agent("leaf1", self.old_binary)
            until("a route passes", lambda: self.controller.route("leaf1", "10.1.2.64/26", ["up1"]))
            assert not self.controller.deny("leaf1", "10.1.2.70")
            self.controller.work(15)
            until_traces_agree(self.lab)
            self.controller.take_all_back()
            assert not self.pager.begun, "a false page"
            sh("leaf1", "ip route add blackhole 10.1.3.0/25")
            self.must_page()
            sh("leaf1", "ip route del blackhole 10.1.3.0/25")
            self.must_resolve()
            self.lab.kill("leaf1/agent")
            self.lab.start_agent("leaf1")
            until("a deny passes", lambda: self.controller.deny("leaf1", "10.1.2.70"))
            self.controller.take_all_back()


def main() -> None:
    names = [it.removeprefix("scene_") for it in vars(Scenes) if it.startswith("scene_")]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=os.path.abspath)
    parser.add_argument("folder", type=Path)
    parser.add_argument("scenes", nargs="*", help=f"some of {', '.join(names)}")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--old", type=os.path.abspath, help="release 0.6.0's binary")
    options = parser.parse_intermixed_args()
    if "HOPCHECK_LAB" not in os.environ:
        os.environ["HOPCHECK_LAB"] = "1"
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, "-B", *sys.argv])
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    options.folder.mkdir(parents=True)
    os.chdir(options.folder)
    lab = Lab(options.binary)
    until_traces_agree(lab)
    controller = Controller(lab, options.seed)
    scenes = Scenes(lab, controller, options.old)
    try:
        for name in options.scenes or names:
            say(name)
            getattr(scenes, f"scene_{name}")()
    finally:
        say(f"The gate's answers: {dict(controller.outcomes)}")
        for question in ["status", "faults", "history --limit 10000 --json", "export --out end"]:
            Path(f"{question.split()[0]}.txt").write_text(lab.run(*question.split()).stdout)
    say("All is well.")


if __name__ == "__main__":
    main()
