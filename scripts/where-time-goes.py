#!/usr/bin/env python3
"""Runs `hopcheck bench`, and says where the time of its load and of its wave went.

    scripts/where-time-goes.py target/release/hopcheck larkspur --seconds 60 --seed 7

For each phase it prints when half, 90% and all of the replicas had finished, and how each sort of
thread spent the time until 90% had: computing, in the kernel (mostly on sockets), waiting for a
core, waiting for the disk, or asleep until it was sent work. Linux counts the first three. The
disk's share is sampled. It needs Linux, and takes about half a core itself.
"""

import json
import math
import os
import re
import subprocess
import sys
import tempfile
import threading
import time
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Any

TICK_S = 1 / os.sysconf("SC_CLK_TCK")
SAMPLE_S = 0.05
STATUS_S = 0.2
# A thread's sort is left out if all such threads together take less of a core.
LEAST_CORES = 0.1

Json = dict[str, Any]


@dataclass
class Thread:
    """Seconds since the thread began."""

    node: str
    name: str
    user: float
    kernel: float
    queued: float
    is_on_disk: bool


def read_threads(nodes: list[Json]) -> dict[str, Thread]:
    threads = {}
    for node in nodes:
        try:
            for task in Path(f"/proc/{node['pid']}/task").iterdir():
                head, _, tail = (task / "stat").read_text().rpartition(") ")
                state, *fields = tail.split()
                name = re.sub(r"-?\d+$", "", head.partition("(")[2])
                user, kernel = (int(it) * TICK_S for it in fields[10:12])
                queued = int((task / "schedstat").read_text().split()[1]) / 1e9
                threads[task.name] = Thread(node["name"], name, user, kernel, queued, state == "D")
        except (FileNotFoundError, ProcessLookupError):
            continue
    return threads


class Record:
    """Samples of the threads and of `status`, for as long as the benchmark runs."""

    def __init__(self, program: str, nodes: list[Json], bench: subprocess.Popen[str]) -> None:
        self.nodes = nodes
        self.threads: list[tuple[float, dict[str, Thread]]] = []
        self.statuses: list[tuple[float, Json]] = []
        server = ",".join(it["address"] for it in nodes if it["role"] == "gateway")
        command = [program, "status", "--json", "--server", server]
        asker = threading.Thread(target=self.ask, args=(command, bench))
        asker.start()
        while bench.poll() is None:
            self.threads.append((time.monotonic(), read_threads(nodes)))
            time.sleep(SAMPLE_S)
        asker.join()

    def ask(self, command: list[str], bench: subprocess.Popen[str]) -> None:
        while bench.poll() is None:
            try:
                status = subprocess.run(command, capture_output=True, timeout=5).stdout
            except subprocess.TimeoutExpired:
                continue
            if status:
                self.statuses.append((time.monotonic(), json.loads(status)))
            time.sleep(STATUS_S)

    def print_shares(self, start: float, end: float) -> None:
        samples = [it for at, it in self.threads if start <= at <= end]
        leader = next(it["leader"] for at, it in self.statuses if at >= start)
        roles = {it["name"]: it["role"] for it in self.nodes} | {leader: "leader"}
        first, last = samples[0], {id: it for sample in samples for id, it in sample.items()}
        sorts = defaultdict(list)
        for id, it in last.items():
            was = first.get(id, Thread("", "", 0, 0, 0, False))
            spent = [it.user - was.user, it.kernel - was.kernel, it.queued - was.queued]
            on_disk = sum(id in sample and sample[id].is_on_disk for sample in samples)
            shares = [seconds / (end - start) for seconds in spent] + [on_disk / len(samples)]
            sorts[f"{roles[it.node]}/{it.name}"].append(shares)
        print(" threads: cores; % computing, kernel, for a core, disk, asleep; busiest %")
        for sort, threads in sorted(sorts.items()):
            sums = [sum(it) for it in zip(*threads, strict=True)]
            if sum(sums) >= LEAST_CORES:
                means = [100 * it / len(threads) for it in sums]
                row = " ".join(f"{it:.0f}" for it in [*means, max(0, 100 - sum(means))])
                busiest = 100 * max(it[0] + it[1] for it in threads)
                print(f" {len(threads)} {sort}: {sums[0] + sums[1]:.1f}; {row}; {busiest:.0f}")

    def print_phase(self, name: str, start: float, position: int) -> None:
        """A replica has finished once it is built, and has judged up to the position."""
        statuses = [(at, it) for at, it in self.statuses if at >= start]
        final = next((it for _, it in statuses if has_finished(it, position)), statuses[-1][1])
        ends = {key: math.inf for key in replicas(final)}
        for at, status in statuses:
            for key, (_, replica) in replicas(status).items():
                if key in ends and has_reached(status, replica, position):
                    ends[key] = min(ends[key], at)
        order = sorted(ends, key=lambda it: ends[it])
        half, most, last = (ends[order[math.ceil(len(order) * it) - 1]] for it in (0.5, 0.9, 1))
        times = ", ".join(f"{it - start:.1f}" for it in (half, most, last))
        shards = [shard for shard, _ in replicas(final).values()]
        mean = sum(it["rules"] for it in shards) / len(shards)
        straggler = replicas(final)[order[-1]][0]["rules"] / max(mean, 1)
        print(f"{name}: half, 90%, all at {times} s; the last has {straggler:.1f}x the mean rules")
        self.print_shares(start, min(most, statuses[-1][0]))


def replicas(status: Json) -> dict[tuple[int, str], tuple[Json, Json]]:
    serving = [it for it in status["shards"] if it["state"] == "serving"]
    return {(it["id"], one["verifier"]): (it, one) for it in serving for one in it["replicas"]}


def has_reached(status: Json, replica: Json, position: int) -> bool:
    is_built = status["base"] == "loaded" and replica["lag"] is not None
    return is_built and status["position"] - replica["lag"] >= position


def has_finished(status: Json, position: int) -> bool:
    found = replicas(status).values()
    return bool(found) and all(has_reached(status, it, position) for _, it in found)


def print_waits(lines: Json) -> None:
    for sort in ("acknowledged", "all", "broad", "incident"):
        waits = lines["wave"][sort]
        if waits["count"]:
            figures = (waits[f"{it}_ms"] for it in ("p50", "p90", "p99", "max"))
            print(f" {sort}, p50 p90 p99 max:", *(f"{it or math.inf:.1f}" for it in figures))
    check, roofline = lines["check"], lines["roofline"]
    costs = roofline["roles"][-1]
    print(
        f" least wait {roofline['least_wait_ms']:.2f} ms;",
        f"{costs['cpu_us']:.0f} us a change, floor {costs['floor_us']:.0f};",
        f"wrong {check['wrong']}, unanswered {check['unanswered']}",
    )


def main() -> int:
    program, *flags = sys.argv[1:]
    with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryFile("w+") as output:
        command = [program, "bench", "--dir", folder, "--json", "--roofline", *flags]
        bench = subprocess.Popen(command, stdout=output, text=True)
        while not (lists := list(Path(folder).glob("*/cluster/nodes.json"))):
            if bench.poll() is not None:
                return bench.returncode
            time.sleep(SAMPLE_S)
        record = Record(program, json.loads(lists[0].read_text()), bench)
        output.seek(0)
        lines = {key: value for line in output for key, value in json.loads(line).items()}

    statuses = record.statuses
    record.print_phase("load", next(at for at, it in statuses if it["base"] != "empty"), 0)
    last = max(it["position"] for _, it in statuses)
    record.print_phase("wave", next(at for at, it in statuses if it["position"]), last)
    print_waits(lines)
    slowest = [step for it in statuses[-1][1]["shards"] for step in it["slowest"]]
    step = max(slowest, key=lambda it: it["took_us"])
    print(f" slowest step {step['took_us'] / 1000:.0f} ms, {step['classes']} classes")
    print(
        " methods:",
        *(
            f"{it['method']} {it['steps']} in {it['seconds']:.0f} s;"
            for it in statuses[-1][1]["decided"]
        ),
    )
    return bench.returncode


if __name__ == "__main__":
    sys.exit(main())
