#!/usr/bin/env python3
"""Runs one wave on eleven nodes in three sites, and makes one trouble after another.

    unshare -n run.py HOPCHECK [--scale 0.05] [--rate 20000] leader:5 leader:sync gateway:20 site

A trouble is WHOM:HOW. WHOM is leader, follower, verifier, gateway, logs or nodes. HOW is the
percentage of its packets that are lost (those that it sends, or with `x2` both ways), or `sync`.
`site` cuts off the leader's site. Every node has a network namespace, and this one routes.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from datetime import datetime
from pathlib import Path

parser = argparse.ArgumentParser(usage=__doc__)
parser.add_argument("hopcheck", type=os.path.abspath)
parser.add_argument("troubles", nargs="+")
parser.add_argument("--scale", default="0.05")
parser.add_argument("--seed", default="1")
parser.add_argument("--rate", type=int, default=20_000)
parser.add_argument("--trouble-s", type=int, default=6)
parser.add_argument("--calm-s", type=int, default=7)
parser.add_argument("--no-sites", action="store_true", help="leave them out of the cluster file")
parser.add_argument("--rto-min-us", help="TCP's least retransmission timeout, from Linux 6.11")
parser.add_argument("--bench", default="", help="more flags for bench")
args = parser.parse_args()
HERE, LEAD_S = Path(__file__).resolve().parent, 3
COUNTS = {"log": 5, "verifier": 3, "gateway": 3}
NODES = [(f"{role}{n + 1}", role, n % 3) for role in COUNTS for n in range(COUNTS[role])]
ADDRESS = {name: f"10.{site}.{n}.2" for n, (name, _, site) in enumerate(NODES)}


def sh(script, pid=None):
    enter = ["nsenter", "-n", "-t", str(pid)] if pid else []
    subprocess.run([*enter, "sh", "-ec", script], check=True)


def status():
    command = [args.hopcheck, "status", "--json"]
    return json.loads(subprocess.run(command, capture_output=True).stdout or "{}")


def start(running):
    tune = f"sysctl -qw net.ipv4.tcp_rto_min_us={args.rto_min_us}" if args.rto_min_us else "true"
    sh(f"cc -O2 -o delay {HERE}/delay.c; cc -shared -fPIC -o slow.so {HERE}/slow_sync.c")
    sh(f"""ip link set lo up; {tune}
        sysctl -qw net.ipv4.ip_forward=1 net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.default.rp_filter=0
        ip tuntap add far mode tun; ip link set far up mtu 9000 txqueuelen 10000
        ip route add default dev far table 100
        nft 'add table t; add chain t in {{ type filter hook prerouting priority 0; }}'
        nft 'add chain t out {{ type filter hook postrouting priority 0; }}'""")
    running.append(subprocess.Popen(["./delay"]))
    sh(f"{args.hopcheck} gen larkspur --scale {args.scale} --seed {args.seed} --seconds 0.01 --out . >/dev/null; rm base.jsonl")
    lines = ['cluster = "gray"', 'network = "network.json"', 'tls = "tls"']
    for name, role, site in NODES:
        lines += ["[[nodes]]", f'name = "{name}"', f'role = "{role}"']
        lines += [f'address = "{ADDRESS[name]}:7000"', f"threads = {6 if role == 'verifier' else 2}"]
        lines += [f'data_dir = "{name}"'] * (role == "log") + [f'site = "s{site}"'] * (not args.no_sites)
    Path("cluster.toml").write_text("\n".join(lines))
    sh(f"{args.hopcheck} certs --config cluster.toml >/dev/null")
    for n, (name, _, site) in enumerate(NODES):
        command = f"echo; read _; exec {args.hopcheck} node --config cluster.toml --name {name} 2>{name}.log"
        env = os.environ | {"LD_PRELOAD": os.path.abspath("slow.so"), "SLOW_WHILE": f"{name}.slow"}
        node = subprocess.Popen(["unshare", "-n", "sh", "-c", command], stdin=-1, stdout=-1, env=env)
        running.append(node)
        node.stdout.readline()
        sh(f"""ip link add {name} mtu 9000 type veth peer eth0 mtu 9000 netns {node.pid}
            ip address add 10.{site}.{n}.1/24 dev {name}; ip link set {name} up""")
        for other in {0, 1, 2} - {site}:
            sh(f"ip rule add iif {name} to 10.{other}.0.0/16 lookup 100")
        sh(f"""ip link set lo up; ip address add {ADDRESS[name]}/24 dev eth0; ip link set eth0 up
            ip route add default via 10.{site}.{n}.1; {tune}""", node.pid)
    for node in running[1:]:
        node.stdin.close()


def afflict(index, trouble, leader):
    whom, _, how = trouble.partition(":")
    site = next(site for name, _, site in NODES if name == leader)
    names = {
        "leader": [leader],
        "follower": ["log2" if leader == "log1" else "log1"],
        "verifier": ["verifier1"],
        "gateway": [f"gateway{1 + index % 3}"],  # Clients may not be back at the last one yet.
        "logs": [name for name, role, _ in NODES if role == "log"],
        "nodes": list(ADDRESS),
        "site": [name for name, _, its in NODES if its == site],
    }[whom]
    percent, both, _ = (how or "100x2").partition("x2")
    for name in names:
        if how == "sync":
            Path(f"{name}.slow").touch()
            continue
        lose = "drop" if percent == "100" else f"numgen random mod 100 lt {percent} drop"
        sh(f"nft add rule t in iifname {name} {lose}")
        if both:
            sh(f"nft add rule t out oifname {name} {lose}")


def measure(running):
    os.environ["HOPCHECK_SERVER"] = ",".join(f"{ADDRESS[f'gateway{n}']}:7000" for n in (1, 2, 3))
    os.environ["HOPCHECK_CREDENTIAL"] = "tls/admin.pem"
    each_s = args.trouble_s + args.calm_s
    flags = f"--scale {args.scale} --seed {args.seed} --rate {args.rate} --recheck 0 --patience-s 10"
    flags += f" --seconds {LEAD_S + each_s * len(args.troubles)} {args.bench} --json"
    command = [args.hopcheck, "bench", "larkspur", "--server", os.environ["HOPCHECK_SERVER"]]
    bench = subprocess.Popen([*command, *flags.split()], stdout=open("bench.jsonl", "w"))
    running.append(bench)
    while (position := status().get("position", 0)) < args.rate / 2 and bench.poll() is None:
        time.sleep(0.1)
    began = time.time() - position / args.rate
    for index, trouble in enumerate(args.troubles):
        at = began + LEAD_S + index * each_s
        time.sleep(max(0, at - 1 - time.time()))
        leader = status()["leader"]
        time.sleep(max(0, at - time.time()))
        afflict(index, trouble, leader)
        time.sleep(args.trouble_s)
        sh("nft flush table t; rm -f *.slow")
    bench.wait()
    lines = [json.loads(it) for it in Path("bench.jsonl").read_text().splitlines()]
    wave = next(it for it in lines if "p99_by_second_ms" in str(it))
    wave = wave.get("wave", wave)
    p99s = [it if it is None else round(it) for it in wave["p99_by_second_ms"]]
    logged = [json.loads(line) for it in Path().glob("log?.log") for line in it.open() if line[0] == "{"]
    terms = [it.get("timestamp") or it["time"] for it in logged if "leading the log" in str(it) and "no longer" not in str(it)]
    terms_s = sorted(datetime.fromisoformat(it).timestamp() - began - LEAD_S for it in terms)
    print("calm", p99s[:LEAD_S])
    for index, trouble in enumerate(args.troubles):
        own = p99s[LEAD_S + index * each_s :][:each_s]
        new = [round(it - index * each_s, 2) for it in terms_s if it // each_s == index]
        print(trouble, "p99 by second", own[: args.trouble_s], "after", own[args.trouble_s :], "new terms at", new)
    check = lines[-1]["check"]
    print("all", wave["all"], {it: check[it] for it in ["wrong", "unanswered"]}, "exit", bench.returncode)


if any(json.loads(subprocess.check_output(["ip", "-j", "address", "show", "up"]))):
    sys.exit("run it under `unshare -n`")
signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
with tempfile.TemporaryDirectory(prefix="gray-") as folder:
    os.chdir(folder)
    running = []
    try:
        start(running)
        measure(running)
    finally:
        for process in running:
            process.kill()
            process.wait()
        if keep := os.environ.get("KEEP_LOGS"):
            sh(f"mkdir -p {keep}; cp *.log bench.jsonl {keep}")
