#!/usr/bin/env python3
"""What sweeps cost beside an expected fault: drains.py HOPCHECK FOLDER PORT [LEAVES]

It prints the verifier's processor seconds for each stage and the `faults` that follows it.
"""

import json
import os
import shutil
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

hopcheck, folder, port = sys.argv[1], Path(sys.argv[2]), sys.argv[3]
leaves = [f"leaf{n}" for n in range(int(sys.argv[4]) if len(sys.argv) > 4 else 300)]
spines = [f"spine{n}" for n in range(4)]
prefixes = {
    it: [f"10.{n // 16}.{n % 16 * 16 + k}.0/24" for k in range(10)]
    for n, it in enumerate(leaves)
}
env = os.environ | {"HOPCHECK_SERVER": f"127.0.0.1:{port}"}
seqs = Counter()


def route(switch, home, dst, ports=None):
    ports = ports or (
        ["h"] if switch == home else [home] if switch in spines else spines
    )
    return {"op": "set_route", "dst": dst, "action": {"ports": ports}}


def table(switch):
    return [route(switch, home, it) for home in leaves for it in prefixes[home]]


def change(switch, ops, is_meant=False):
    seqs[switch] += 1
    expect = [{"kind": "black_hole", "match": {}}] if is_meant else []
    return {"switch": switch, "seq": seqs[switch], "ops": ops, "expect": expect}


def ports(switch, names, up, is_meant=False):
    return change(
        switch, [{"op": "set_port", "port": it, "up": up} for it in names], is_meant
    )


def withdraw(switch, homes):
    return change(
        switch,
        [{"op": "delete_route", "dst": it} for own in homes for it in prefixes[own]],
    )


def run(command, lines=None):
    args = [hopcheck, command]
    if lines is not None:
        (folder / "lines").write_text("".join(json.dumps(it) + "\n" for it in lines))
        args.append(folder / "lines")
    return subprocess.run(args, env=env, capture_output=True, text=True, check=False)


def stage(name, lines):
    def seconds():
        return sum(map(int, (verifier / "stat").read_text().split()[13:15])) / 100

    before = seconds()
    sent = run("submit", lines)
    assert sent.returncode != 2, sent.stderr
    found = run("faults").stdout.count("FAULT ")
    print(f"{name}: {seconds() - before:.1f} s, {found} faults", flush=True)


folder.mkdir()
switches = [{"name": it, "edge_ports": ["h"]} for it in leaves]
switches += [{"name": it, "transit": True} for it in spines]
links = [[leaf, spine, spine, leaf] for leaf in leaves for spine in spines]
(folder / "network").write_text(json.dumps({"switches": switches, "links": links}))
options = f"--port {port} --verifiers 1 --replicas 1 --gateways 1 --shards 2".split()
command = [
    hopcheck,
    "up",
    "--dir",
    folder / "cluster",
    "--network",
    folder / "network",
    *options,
]
up = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
try:
    while run("status").returncode:
        assert up.poll() is None
        time.sleep(1)
    loaded = run("load", [{"switch": it, "ops": table(it)} for it in leaves + spines])
    assert not loaded.returncode, loaded.stderr
    children = subprocess.check_output(["pgrep", "-P", str(up.pid)], text=True).split()
    verifier = next(
        it
        for pid in children
        if b"verifier1" in ((it := Path("/proc", pid)) / "cmdline").read_bytes()
    )
    run("faults")
    first, second, *others = leaves
    stage("a leaf is drained", [ports(first, spines, False, True)])
    stage("it loses its routes", [withdraw(first, [second, *others])])
    stage(
        "all withdraw its prefixes",
        [withdraw(it, [first]) for it in [second, *others, *spines]],
    )
    pairs = [(it, home) for it in others for home in others[:20] if it != home]
    stage(
        "a wave",
        [
            change(it, [route(it, home, prefixes[home][0], spines[:3])])
            for it, home in pairs
        ],
    )
    stage(
        "50 links flap",
        [ports(it, spines[:1], up) for it in others[:50] for up in (False, True)],
    )
    stage(
        "50 expected flaps",
        [ports(it, ["h"], up, not up) for it in others[:50] for up in (False, True)],
    )
    stage("a second drain", [ports(second, spines, False, True)])
    stage("it ends", [ports(second, spines, True)])
finally:
    up.terminate()
    up.wait()
    shutil.rmtree(folder)
