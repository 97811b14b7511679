#!/usr/bin/env python3
"""Times each way of submitting and watching, on a cluster of its own with a trivial network.

usage: scripts/time-interfaces.py target/release/hopcheck

It needs `pip install grpcio ./python`. Each figure is the median of several calls, in ms.
"""

import http.client
import itertools
import json
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import grpc

import hopcheck

PREFACE = b"\x01hopcheck 1"
LINES_A_MESSAGE = 1000
# The number of changes, of operations in each, and of calls.
INPUTS = [(1, 1, 41), (100, 1, 21), (100_000, 1, 3), (1, 20_000, 3)]
NETWORK = {"switches": [{"name": "a"}], "links": []}
seqs = itertools.count(1)


def changes(count, ops):
    def route(number):
        dst = f"10.{number >> 16 & 255}.{number >> 8 & 255}.{number & 255}/32"
        return {"op": "set_route", "dst": dst, "action": "deliver"}

    return [
        {"switch": "a", "seq": seq, "ops": [route(seq + op) for op in range(ops)]}
        for seq in itertools.islice(seqs, count)
    ]


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def field(number, content):
    return varint(number << 3 | 2) + varint(len(content)) + content


def as_text(batch):
    return "".join(json.dumps(change) + "\n" for change in batch).encode()


def as_requests(batch):
    lines = [
        field(2, b"\x08" + varint(it["seq"]) + field(2, json.dumps(it).encode())) for it in batch
    ]
    starts = range(0, len(lines), LINES_A_MESSAGE)
    return [b"".join(lines[start : start + LINES_A_MESSAGE]) for start in starts]


def median_ms(call, inputs):
    times = []
    for given in inputs:
        start = time.perf_counter()
        call(given)
        times.append(time.perf_counter() - start)
    return 1000 * statistics.median(times)


def measure(program, server):
    host, port = server.split(":")
    web, client = http.client.HTTPConnection(server), hopcheck.Client(server)
    stream = grpc.insecure_channel(server).stream_stream("/hopcheck.v1.Hopcheck/Submit")

    def bare(requests):
        frames = b"".join(len(it).to_bytes(4) + it for it in [*requests, b""])
        with socket.create_connection((host, port)) as link, ThreadPoolExecutor() as pool:
            pool.submit(link.sendall, PREFACE + frames)
            assert link.makefile("rb").read().endswith(bytes(4))

    def fetch(path, body=None):
        web.request("POST" if body else "GET", path, body)
        response = web.getresponse()
        assert response.read()
        assert response.status == 200

    def command(*words, text=None):
        words = [program, *words, "--json", "--server", server]
        subprocess.run(words, input=text, capture_output=True, check=True)

    print(f"{'changes x operations':22}", *(f"{f'{n} x {ops}':>12}" for n, ops, _ in INPUTS))
    for name, encode, call in [
        ("the bare connection", as_requests, bare),
        ("gRPC", as_requests, lambda requests: list(stream(iter(requests)))),
        ("HTTP", as_text, lambda text: fetch("/v1/changes", text)),
        ("Python", list, client.submit),
        ("the command", as_text, lambda text: command("submit", "-", text=text)),
    ]:
        rows = ([encode(changes(n, ops)) for _ in range(calls)] for n, ops, calls in INPUTS)
        print(f"{name:22}", *(f"{median_ms(call, it):12.1f}" for it in rows), flush=True)

    spans = [1, 100_000]
    print(f"\n{'verdicts watched':22}", *(f"{span:12}" for span in spans))
    for name, call in [
        ("HTTP", lambda last: fetch(f"/v1/watch?from=1&until={last}")),
        ("Python", lambda last: list(client.watch(1, last))),
        ("the command", lambda last: command("watch", "--from", "1", "--until", str(last))),
    ]:
        print(f"{name:22}", *(f"{median_ms(call, [span] * 5):12.1f}" for span in spans))


def main(program):
    with tempfile.TemporaryDirectory() as folder:
        network = Path(folder, "network.json")
        network.write_text(json.dumps(NETWORK))
        words = [program, "up", "--dir", f"{folder}/cluster", "--network", network]
        with subprocess.Popen([*words, "--port", "9400"], stdout=subprocess.PIPE, text=True) as up:
            try:
                server = up.stdout.readline().split()[-1].split(",")[0]
                load = [program, "load", "-", "--server", server]
                subprocess.run(
                    load, input=b'{"switch":"a","ops":[]}', capture_output=True, check=True
                )
                measure(program, server)
            finally:
                up.terminate()


if __name__ == "__main__":
    main(sys.argv[1])
