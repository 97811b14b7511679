"""Replays a trace on a fresh cluster with alerts on. Holds the pages against the planted faults, and
says what the log nodes' processors did.

    hopcheck gen larkspur --scale 0.1 --seed 14400 --seconds 30 --out W
    pages.py HOPCHECK W W/wave.jsonl PORT AFTER_S

A planted fault is a narrow unsafe change, and lives until its switch next writes the same rule. Another
trace than the wave has no labels, so its pages are only counted.
"""

import json
import os
import re
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

binary, folder, trace, port, after = sys.argv[1], Path(sys.argv[2]), Path(sys.argv[3]), *sys.argv[4:]
alerts = []


class Webhook(BaseHTTPRequestHandler):
    def do_POST(self):
        post = json.loads(self.rfile.read(int(self.headers["content-length"])))
        alerts.extend((time.time(), it) for it in post["alerts"])
        self.send_response(200)
        self.end_headers()

    def log_message(self, *_):
        pass


def used(node):
    fields = Path(f"/proc/{node['pid']}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK"), int(fields[23]) // 256


webhook = HTTPServer(("127.0.0.1", 0), Webhook)
threading.Thread(target=webhook.serve_forever, daemon=True).start()
with tempfile.TemporaryDirectory(dir=folder) as home:
    up = [binary, "up", "--dir", home, "--network", folder / "network.json", "--port", port]
    with subprocess.Popen(up, stdout=subprocess.PIPE, text=True) as cluster:
        try:
            server = ["--server", cluster.stdout.readline().split()[-1]]

            def run(command, *args):
                return subprocess.run([binary, command, *server, *args], capture_output=True, text=True)

            run("load", folder / "base.jsonl")
            run("alerts", "--webhook", f"http://127.0.0.1:{webhook.server_port}", "--after", f"{float(after) * 1000:.0f}ms")
            run("faults")
            time.sleep(5)
            nodes = [it for it in json.loads(Path(home, "nodes.json").read_text()) if it["role"] == "log"]
            before, began = [used(it)[0] for it in nodes], time.time()
            run("replay", "--deadline-ms", "20000", trace)
            time.sleep(float(after) + 10)
            print(f"over {time.time() - began:.0f} s, with", json.loads(run("status", "--json").stdout)["leader"], "leading:")
            for node, first in zip(nodes, before):
                print(f"  {node['name']}: {used(node)[0] - first:.1f} s of CPU, {used(node)[1]} MiB")
        finally:
            cluster.terminate()

alerts = [it for it in alerts if it[0] > began]
print("alerts:", dict(Counter((it["labels"]["alertname"], it["status"]) for _, it in alerts)))
if trace.name == "wave.jsonl":
    blamed = (re.search(r"by (\S+) #(\d+)", it["annotations"].get("opened", "")) for _, it in alerts)
    paged = {(it[1], int(it[2])) for it in blamed if it}
    planted, lives = {}, {}
    for change, label in zip(map(json.loads, open(trace)), map(json.loads, open(folder / "labels.jsonl"))):
        keys = [(change["switch"], it.get("vrf"), it.get("dst"), it.get("id")) for it in change["ops"]]
        for name, at_us in filter(None, (planted.pop(key, None) for key in keys)):
            lives[name] = (change["at_us"] - at_us) / 1e6
        if label["result"] == "unsafe" and not label["broad"] and not change.get("expect"):
            planted[keys[-1]] = (change["switch"], change["seq"]), change["at_us"]
    for low, high in [(0, 0.001), (0.001, 1), (1, 1000)]:
        low, high = low and float(after) + low, float(after) + high
        own = [name for name, life in lives.items() if low <= life < high]
        print(f"stood {low:g} to {high:g} s: {len(paged.intersection(own))} of {len(own)} paged")
