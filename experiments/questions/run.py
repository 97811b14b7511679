"""Times an audit, a dry run alone and behind five audits, and the plan of a drain, on one machine.

usage: run.py HOPCHECK SCALE FOLDER PORT
"""

import collections
import json
import subprocess
import sys
import time
from pathlib import Path

hopcheck, scale, folder, port = sys.argv[1], sys.argv[2], Path(sys.argv[3]), sys.argv[4]
work = folder / "workload"


def write_drain() -> None:
    """Takes one aggregation switch out of the ECMP groups of its neighbours, and others' up to 34 lines."""
    network = json.loads((work / "network.json").read_text())
    towards = collections.defaultdict(list)
    for a, a_port, b, b_port in network["links"]:
        towards[a].append((b, b_port))
        towards[b].append((a, a_port))
    aggs = [it["name"] for it in network["switches"] if it["name"].endswith("-agg0")]
    ports = collections.defaultdict(set)
    for agg in aggs[len(aggs) // 2 :][:4]:
        for switch, own in towards[agg]:
            ports[switch].add(own)
    drain = collections.defaultdict(list)
    with (work / "base.jsonl").open() as base:
        for line in base:
            switch = line[:60].split('"')[3]
            if "rack" in switch and switch in ports and "set_group" in line:
                for op in json.loads(line)["ops"]:
                    left = [it for it in op.get("ports", []) if it not in ports[switch]]
                    if op["op"] == "set_group" and 0 < len(left) < len(op["ports"]):
                        drain[switch].append({**op, "ports": left})
    lines = [json.dumps({"switch": it, "seq": 1, "ops": ops}) + "\n" for it, ops in drain.items()]
    (work / "drain.jsonl").write_text("".join(lines[:34]))


def start(*args: object) -> subprocess.Popen[bytes]:
    words = [hopcheck, *map(str, args), "--server", server]
    return subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def timed(name: str, *args: object) -> None:
    began = time.time()
    code = start(*args).wait()
    print(f"{name}: {time.time() - began:.2f} s, exit {code}", flush=True)


if not (work / "drain.jsonl").exists():
    gen = ["gen", "larkspur", "--scale", scale, "--seconds", "1", "--out", work]
    subprocess.run([hopcheck, *gen], check=True)
    write_drain()
    wave = (work / "wave.jsonl").read_text().splitlines(keepends=True)
    (work / "trial.jsonl").write_text("".join(wave[:5000]))
cluster = folder / f"cluster{time.time_ns()}"
words = [hopcheck, "up", "--dir", cluster, "--network", work / "network.json", "--port", port]
with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as up:
    try:
        server = up.stdout.readline().split()[-1]
        timed("load", "load", work / "base.jsonl")
        timed("audit", "audit")
        timed("dry run", "submit", "--dry-run", work / "trial.jsonl")
        began, audits = time.time(), [start("audit") for _ in range(5)]
        time.sleep(0.5)
        timed("dry run behind five audits", "submit", "--dry-run", work / "trial.jsonl")
        codes = [audit.wait() for audit in audits]
        print(f"five audits: {time.time() - began:.2f} s, exits {codes}")
        timed("drain as a dry run", "submit", "--dry-run", work / "drain.jsonl")
        timed(f"plan of {len((work / 'drain.jsonl').read_text().splitlines())} lines", "plan", work / "drain.jsonl")
    finally:
        up.terminate()
