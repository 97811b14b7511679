"""Records what clients send and get while nodes fail under a wave with many slow steps.

    python3 record.py HOPCHECK DIR [--mode plain|timed|gated] [--seed N] -- GEN-ARGUMENTS...

DIR is a new folder. `check.py` judges it afterwards.
"""

import argparse
import atexit
import http.client
import json
import os
import random
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

Line = dict[str, Any]
KINDS = ["loop", "black_hole", "inconsistent"]
BROKEN = (OSError, http.client.HTTPException)
# Shards are cut by VRF and family first, so these make a finding expected in only some of them.
PARTS: list[Line] = [{"vrf": vrf} for vrf in ["default", "red", "green", "blue"]]
PARTS += [{"dst": "0.0.0.0/0"}, {"dst": "::/0"}]
VICTIMS = [
    ["leader"],
    ["verifier"],
    ["gateway"],
    ["leader", "verifier"],
    ["verifier"] * 2,
]

parser = argparse.ArgumentParser()
parser.add_argument("hopcheck")
parser.add_argument("dir", type=Path)
parser.add_argument("--mode", choices=["plain", "timed", "gated"], default="plain")
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--port", type=int, default=7800)
ours = sys.argv.index("--")
args, workload = parser.parse_args(sys.argv[1:ours]), sys.argv[ours + 1 :]
rng = random.Random(args.seed)
events: list[Line] = []
answered: list[Line] = []
is_over = threading.Event()


def note(event: str, **fields: Any) -> None:
    events.append({"event": event, "at": time.monotonic(), **fields})


def spawn(job: Callable[..., None], *arguments: Any) -> threading.Thread:
    thread = threading.Thread(target=job, args=arguments, daemon=True)
    thread.start()
    return thread


def nodes() -> Any:
    return json.loads((args.dir / "cluster/nodes.json").read_text())


def request(
    path: str, body: Line | None = None, timeout: int = 20
) -> http.client.HTTPResponse:
    link = http.client.HTTPConnection(rng.choice(gateways), timeout=timeout)
    text = None if body is None else json.dumps(body) if body else ""
    link.request("GET" if body is None else "POST", f"/v1/{path}", text)
    return link.getresponse()


def call(path: str, body: Line | None = None) -> list[Line]:
    while True:
        with suppress(*BROKEN):
            response = request(path, body)
            if response.status != 503:
                return [json.loads(line) for line in response.read().splitlines()]
        time.sleep(0.05)


def read_wave() -> list[Line]:
    wave = [json.loads(line) for line in (args.dir / "wave.jsonl").open()]
    labels = [json.loads(line) for line in (args.dir / "labels.jsonl").open()]
    for change, label in zip(wave, labels, strict=True):
        if args.mode == "gated":
            change.pop("after", None)
        if (label["broad"] or label["kinds"]) and rng.random() < 0.75:
            change["expect"] = [
                {"kind": kind, "match": part}
                for kind in KINDS
                for part in rng.sample(PARTS, rng.randint(1, len(PARTS)))
            ]
    return wave


def replay(wave: list[Line]) -> None:
    changes = {(it["switch"], it["seq"]): it for it in wave}
    command = [
        args.hopcheck,
        "replay",
        "--json",
        "--processes=1",
        "--report-every-ms=100",
    ]
    command += ["--server", ",".join(gateways), args.dir / "sent.jsonl"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        atexit.register(process.kill)
        for verdict in map(json.loads, process.stdout or []):
            if "result" in verdict:
                note("verdict", verdict=verdict)
                if verdict["result"] != "safe" or rng.random() < 0.02:
                    answered.append(changes[verdict["switch"], verdict["seq"]])


def deploy(change: Line) -> None:
    """Gates a change, waits until it is clear, and then confirms or undoes it."""
    change = {
        field: change[field] for field in ["switch", "ops", "expect"] if field in change
    }
    path = f"changes?if_safe=true&key={rng.getrandbits(64)}"
    [verdict] = call(path, change)
    note("gated", path=path, change=change, verdict=verdict)
    answered.append({"path": path, **change})
    if not verdict.get("recorded"):
        return
    own = {"switch": change["switch"], "seq": verdict["seq"]}
    [state] = call("wait", own)
    note("wait", answer=state, **own)
    time.sleep(rng.choice([0, 0, 0.01, 0.1]))
    if "clear" in state.values() and rng.random() < 0.97:
        note("confirming", **own)
        call("confirm", own)
    else:
        query = f"switch={own['switch']}&seq={own['seq']}&attempt={rng.getrandbits(50)}"
        [verdict] = call(f"undo?{query}", {})
        inverse = call("history?from={position}&until={position}".format(**verdict))[0]
        change = {"switch": own["switch"], "ops": inverse["ops"]}
        note("undone", verdict=verdict, change=change, **own)


def gate(wave: list[Line], end: float) -> None:
    """Half of the changes are for four spare prefixes, so that many of them overlap."""
    slow = [it for it in wave if "expect" in it]

    def control(_: int) -> None:
        while time.monotonic() < end:
            dst = f"203.0.113.{rng.choice([0, 8])}/{rng.choice([29, 32])}"
            ops = [
                {
                    "op": "set_route",
                    "dst": dst,
                    "action": rng.choice(["deliver", "deny"]),
                }
            ]
            spare = {
                **rng.choice(wave),
                "ops": ops,
                "expect": [{"kind": it} for it in KINDS],
            }
            deploy(rng.choice([spare, spare, rng.choice(slow), rng.choice(wave)]))

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(control, range(8)))


def repeat() -> None:
    """The latest verdicts are those that a failover may find unstored."""
    while not is_over.wait(0.03):
        if answered:
            change = dict(rng.choice(answered[-20:]))
            path = change.pop("path", "changes")
            change.pop("time_us", None)
            note("repeat", path=path, verdict=call(path, change)[0])


def watch(rest: float) -> None:
    start = ""
    while not is_over.wait(0.05):
        lines: list[Line] = []
        note("watch", start=start, lines=lines)
        end = time.monotonic() + rng.choice([1, 5, 60])
        with suppress(*BROKEN):
            response = request(f"watch{start}", timeout=5)
            while response.status == 200 and time.monotonic() < end:
                line = response.readline()
                if not line.endswith(b"\n"):
                    break
                lines.append(json.loads(line))
                if rest:
                    time.sleep(rest)
        if lines:
            start = rng.choice(
                ["", f"?from={max(1, lines[-1]['position'] - rng.randrange(200))}"]
            )


def starve_pools() -> None:
    """Steps stay open for longer if every other thread goes first."""
    for node in nodes():
        with suppress(OSError):
            for task in Path(f"/proc/{node['pid']}/task").iterdir():
                if (task / "comm").read_text() == "pool\n":
                    os.setpriority(os.PRIO_PROCESS, int(task.name), 3)


def hurt(end: float) -> None:
    while not is_over.wait(rng.uniform(0.5, 3)) and time.monotonic() < end:
        starve_pools()
        [status] = call("status")
        victims = [
            rng.choice([it for it in nodes() if role in (it["role"], it["name"])])
            for role in [
                status["leader"] if it == "leader" else it for it in rng.choice(VICTIMS)
            ]
        ]
        how = rng.choice([signal.SIGKILL, signal.SIGSTOP, signal.SIGSTOP])
        note(
            "fault", how=how.name, victims=[it["name"] for it in victims], status=status
        )
        for sent in [how, signal.SIGCONT] if how == signal.SIGSTOP else [how]:
            for node in victims:
                with suppress(ProcessLookupError):
                    if node["pid"]:
                        os.kill(node["pid"], sent)
            time.sleep(rng.uniform(0.1, 1))


def run(wave: list[Line]) -> None:
    load = [
        args.hopcheck,
        "load",
        "--server",
        ",".join(gateways),
        args.dir / "base.jsonl",
    ]
    subprocess.run(load, check=True)
    end = time.monotonic() + wave[-1]["at_us"] / 1e6
    others = [spawn(hurt, end + 10), *(spawn(repeat) for _ in range(4))]
    others += [spawn(watch, rest) for rest in [0, 0, 0, 0.005]]
    switches = sorted({it["switch"] for it in wave})
    gated = set(switches[::2] if args.mode == "gated" else [])
    reports = [it for it in wave if it["switch"] not in gated]
    (args.dir / "sent.jsonl").write_text(
        "".join(json.dumps(it) + "\n" for it in reports)
    )
    replaying = spawn(replay, reports)
    if gated:
        gate([it for it in wave if it["switch"] in gated], end)
    replaying.join()
    is_over.set()
    for thread in others:
        thread.join()
    for _ in range(60):
        [status] = call("status")
        if not status.get("suspicions") and not status.get("late_reports"):
            break
        time.sleep(1)
    note(
        "history", status=status, lines=call(f"watch?from=0&until={status['position']}")
    )


workload += ["--seed", str(args.seed), *(["--timed"] if args.mode == "timed" else [])]
subprocess.run([args.hopcheck, "gen", "--out", args.dir, *workload], check=True)
up = [
    args.hopcheck,
    "up",
    "--restart",
    "--shards=5",
    "--verifiers=4",
    f"--port={args.port}",
]
up += [
    "--rewind-s=600",
    "--dir",
    args.dir / "cluster",
    "--network",
    args.dir / "network.json",
]
signal.signal(signal.SIGTERM, signal.default_int_handler)
with subprocess.Popen(up, stdout=subprocess.PIPE) as cluster:
    try:
        assert cluster.stdout and cluster.stdout.readline().startswith(b"ready")
        gateways: list[str] = [
            it["address"] for it in nodes() if it["role"] == "gateway"
        ]
        run(read_wave())
    finally:
        is_over.set()
        cluster.terminate()
        (args.dir / "record.jsonl").write_text(
            "".join(json.dumps(it) + "\n" for it in events)
        )
