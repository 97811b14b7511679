#!/usr/bin/env python3
"""Runs `bench` with alerts on, and prints when they fire and end, and what the threads behind them cost.

pages.py HOPCHECK PORT BENCH-FLAGS...
"""

import collections
import http.server
import json
import os
import pathlib
import re
import signal
import subprocess
import sys
import threading
import time

hopcheck, port, flags = sys.argv[1], int(sys.argv[2]), sys.argv[3:]
server = ["--server", f"127.0.0.1:{port}"]
firing: dict[str, str] = {}
events: list[tuple[float, str, str]] = []


class Webhook(http.server.BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        for alert in json.loads(self.rfile.read(int(self.headers["content-length"])))["alerts"]:
            labels = json.dumps(alert["labels"], sort_keys=True)
            summary = re.sub(r"[0-9a-f]*[0-9][0-9a-f:.]*", "N", alert["annotations"]["summary"])
            if (alert["status"] == "firing") != (labels in firing):
                events.append((time.time(), alert["status"], firing.pop(labels, summary)))
            if alert["status"] == "firing":
                firing[labels] = summary
        self.send_response(200)
        self.send_header("content-length", "0")
        self.end_headers()

    def log_message(self, *_: object) -> None:
        pass


def run(*args: str) -> str:
    return subprocess.run(
        [hopcheck, *args, *server], capture_output=True, text=True, check=False
    ).stdout


def sample(session: int, threads: dict[str, list]) -> None:
    """Notes each thread's name, when it was first and last seen, and its processor time."""
    for pid in os.listdir("/proc"):
        try:
            if pid.isdigit() and os.getsid(int(pid)) == session:
                for task in pathlib.Path(f"/proc/{pid}/task").iterdir():
                    name, rest = (task / "stat").read_text().split("(", 1)[1].rsplit(")", 1)
                    own = threads.setdefault(task.name, [name, time.time(), 0, 0])
                    own[0], own[2:] = name, [time.time(), sum(map(int, rest.split()[11:13])) / 100]
        except (OSError, IndexError):
            pass


hook = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Webhook)
threading.Thread(target=hook.serve_forever, daemon=True).start()
command = [hopcheck, "bench", "--recheck", "0", "--port", str(port), *flags]
bench = subprocess.Popen(command, stdout=subprocess.PIPE, text=True, start_new_session=True)
signal.signal(signal.SIGTERM, lambda *_: os.killpg(bench.pid, signal.SIGKILL))
assert bench.stdout
next(line for line in bench.stdout if line.startswith("loaded"))
run("alerts", "--webhook", f"http://127.0.0.1:{hook.server_port}/", "--after", "5s")
while bench.poll() is None and not json.loads(run("status", "--json") or "{}").get("position"):
    time.sleep(0.05)
start, threads = time.time(), dict[str, list]()
while bench.poll() is None:
    sample(bench.pid, threads)
    time.sleep(0.25)

print(bench.stdout.read()[-700:])
by_second = collections.defaultdict(collections.Counter)
for at, status, summary in events:
    by_second[round(at - start), status][summary[:34]] += 1
for (second, status), counts in by_second.items():
    top, count = counts.most_common(1)[0]
    print(f"{second}s {status} {counts.total()}: {count} {top}")
sweeps = collections.defaultdict(list)
for name, first, last, spent in threads.values():
    if name.startswith("sweep-") and spent > 0.1:
        sweeps[round((first - start) / 3) * 3].append((last - start, spent))
for first, own in sweeps.items():
    ends, spent = zip(*own, strict=True)
    print(f"sweeps from {first}s to {max(ends):.0f}s: {len(own)}, {sum(spent):.0f} core-s")
for wanted in ["pages", "faults"]:
    spent = [it[3] for it in threads.values() if it[0] == wanted]
    print(f"{wanted}: {sum(spent):.0f} core-s, at most {max(spent, default=0):.1f} in a round")
print(f"{len(firing)} still fire at {time.time() - start:.0f}s")
