#!/usr/bin/env python3
"""Runs `hopcheck bench` on a build with trace.patch, and says where late narrow changes waited."""

import collections
import glob
import os
import re
import subprocess
import sys
import tempfile

LATE_US = 100_000
NEVER = 1 << 62
PEAKS = {}


def read(folder):
    changes, steps, costs = {}, collections.defaultdict(dict), []
    for name in glob.glob(folder + "/*"):
        shard, served = name.split(".")[-1], 0
        for line in open(name):
            words = line.split()
            if len(words) < 3 or not line.endswith("\n"):
                continue
            time, what, position = int(words[0]), words[1], int(words[2])
            if what == "C":
                changes[position] = (words[3], *map(int, words[4:]))
            elif what == "V":
                served = int(words[3])
            elif what == "U":
                PEAKS[name] = [
                    max(it) for it in zip(PEAKS.get(name, [0] * 3), map(int, words[4:]))
                ]
            else:
                own = steps[position].setdefault(shard, {"began": NEVER, "done": NEVER})
                if what == "S":
                    costs.append(
                        (name, position, words[3], time - int(words[4]), int(words[5]))
                    )
                    if words[3] != "a" and time < own["began"]:
                        own.update(began=time, how=words[3])
                    if words[3] == "n":
                        own["done"] = min(own["done"], time)
                elif what == "P":
                    own["parked"] = True
                elif time < own["done"]:
                    own.update(done=time, served=served)
    return changes, steps, costs


def explain(changes, steps):
    firsts = [
        min(it["began"] for it in steps[p].values()) - c[1]
        for p, c in changes.items()
        if steps[p]
    ]
    start = min(firsts) - 500
    narrow = {p: c for p, c in changes.items() if c[0][0] == "w"}
    waits = sorted(c[3] - c[1] for c in narrow.values())
    print(
        "narrow p50,90,99:",
        *(waits[len(waits) * it // 100] // 1000 for it in (50, 90, 99)),
    )
    causes = collections.defaultdict(collections.Counter)
    for position, (kind, due, acked, answered) in narrow.items():
        if answered - due <= LATE_US or not steps[position]:
            continue
        shard, last = max(
            steps[position].items(), key=lambda it: (it[1]["done"], it[1]["began"])
        )
        began, done = last["began"] - start, last["done"] - start
        committed = min(acked, began)
        pool = (
            "trail"
            if "parked" in last
            else "search"
            if last.get("served", 0) > 5000
            else "pool"
        )
        parts = {
            "commit": committed - due,
            "line": began - committed,
            pool: done - began,
        }
        parts["told"] = answered - done
        cause = max(parts, key=parts.get)
        causes[cause].update([f"{due // 500_000 / 2}s", kind, shard, "all"])
    for cause, counts in causes.items():
        share = 100 * counts.pop("all") / len(narrow)
        tops = [
            [f"{k}:{n}" for k, n in counts.most_common() if re.match(it, k)]
            for it in (r"\d", "w", "s")
        ]
        print(f"{cause} {share:.2f}%", *tops[0][:6], *tops[1][:2], *tops[2][:3])


def account(changes, costs):
    kinds, lines = collections.defaultdict(lambda: [0] * 5), collections.Counter()
    for name, position, how, wall, cpu in costs:
        row = kinds[changes.get(position, "?")[0] + "." + how.replace("h", "j")]
        row[:] = (
            row[0] + 1,
            row[1] + cpu,
            max(row[2], cpu),
            row[3] + wall,
            row[4] + cpu * (cpu > 5000),
        )
        lines[name] += cpu
    print("line s:", *(f"{it[1] / 1e6:.1f}" for it in lines.most_common()[::3]))
    print(
        "peaks, summed: snapshots' MiB, open steps, trails:",
        *map(sum, zip(*PEAKS.values())),
    )
    print("kind count cpu_s mean_us max_ms wall_s long_s")
    for kind, (count, cpu, most, wall, long) in sorted(
        kinds.items(), key=lambda it: -it[1][1]
    )[:10]:
        print(
            kind,
            count,
            f"{cpu / 1e6:.1f}",
            cpu // count,
            most // 1000,
            f"{wall / 1e6:.1f} {long / 1e6:.1f}",
        )


with tempfile.TemporaryDirectory() as folder:
    command = [sys.argv[1], "bench", "--recheck", "0", *sys.argv[2:]]
    ran = subprocess.run(
        command,
        check=False,
        capture_output=True,
        text=True,
        env={**os.environ, "HOPTRACE": folder},
    )
    print(*sys.argv[2:])
    for line in (ran.stdout + ran.stderr).splitlines():
        if re.match(r"\s*(all|incident|ackn|verifier|log1|answers|error|after)", line):
            print(
                re.sub(" +", " ", line)
                .replace(" ms", "")
                .replace("endless", "inf")[:100]
            )
    changes, steps, costs = read(folder)
    explain(changes, steps)
    account(changes, costs)
