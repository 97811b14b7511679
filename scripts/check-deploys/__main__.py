"""Checks deploys through `hopcheck proxy` while nodes and proxies fail. It needs finsy and openssl.

Exits with 1 if a promise is broken.
"""

import argparse
import asyncio
import json
import logging
import os
import random
import shutil
import sys
from ipaddress import ip_network
from pathlib import Path

import fabric
import finsy
import grpc
from controllers import Controllers
from faults import Faults
from finsy.proto import p4r_grpc
from processes import PROXIES, Processes, make_p4_certificates
from record import Record
from switches import Switches

# Whatever takes longer than this is taken never to end.
PATIENCE_S = 120


class Run:
    def __init__(self, args, record, processes):
        self.args, self.record, self.processes = args, record, processes
        rngs = [random.Random(f"{args.seed} {n}") for n in range(3)]
        self.switches = Switches(rngs[0], record)
        self.controllers = Controllers(rngs[1], record, self.switches.tables)
        self.faults = Faults(rngs[2], record, processes)

    async def perform(self):
        args, processes = self.args, self.processes
        address, *proxies = (f"127.0.0.1:{args.port + n}" for n in range(1 + len(PROXIES)))
        authority, certificate, key = make_p4_certificates()
        server = grpc.aio.server()
        p4r_grpc.add_P4RuntimeServicer_to_server(self.switches, server)
        tls = grpc.ssl_server_credentials([(key, certificate)], authority, True)
        server.add_secure_port(address, tls)
        await server.start()

        if args.server:
            processes.client_flags = ["--server", args.server, "--credential", args.credential]
        else:
            await processes.add_cluster(args.port + 3, args.log_nodes)
        processes.start_the_dead()
        await processes.ask("load", "-")
        processes.add_proxies(address, proxies)
        tls = finsy.GRPCCredentialsTLS(cacert=authority, cert=certificate, private_key=key)
        connect = self.controllers.connect
        connections = [connect(it, proxies[it % len(proxies)], tls) for it in fabric.SWITCHES]
        try:
            async with finsy.Controller(connections):
                self.controllers.may_race.set()
                await self.recover()
                await self.deal_all()
        finally:
            await server.stop(None)

    async def deal_all(self):
        old, new = self.args.hopcheck, self.args.upgrade_to
        for number in range(self.args.rounds):
            if new:
                await self.faults.change_release(old if number % 2 else new, count=5)
            await self.deal()
        if new:
            await self.faults.change_release(new)
            self.processes.hopcheck = new
            await self.processes.run("log", "raise-format", "--config", "cluster.toml")
            await self.deal()

    async def deal(self):
        for number, (name, inflict) in enumerate(self.faults.deck()):
            self.record.note("fault", what=name)
            await asyncio.wait_for(inflict(), PATIENCE_S)
            await self.recover()
            if number % 2:
                await asyncio.wait_for(self.compare_at_rest(), PATIENCE_S)

    async def recover(self):
        await asyncio.wait_for(self.processes.mend(), PATIENCE_S)
        self.record.note("mended")
        await asyncio.wait_for(self.controllers.until_all_install(), PATIENCE_S)
        self.record.note("recovered")

    async def compare_at_rest(self):
        await self.controllers.stop_racing()
        self.switches.are_flawed = False
        await self.controllers.take_turns(20)
        self.switches.are_flawed = True
        await self.processes.until_no_switch_is_blind()
        await self.processes.ask("export", "--out", "export")
        tables, numbers = [{} for _ in fabric.SWITCHES], {v: k for k, v in fabric.PORTS.items()}
        for line in map(json.loads, Path("export/base.jsonl").read_text().splitlines()):
            for op in line["ops"]:
                [port] = op["action"]["ports"]
                tables[int(line["switch"][1:])][ip_network(op["dst"])] = numbers[port]
        shutil.rmtree("export")
        pairs = enumerate(zip(tables, self.switches.tables, strict=True))
        differences = {n: list(a.items() ^ b.items()) for n, (a, b) in pairs if a != b}
        self.record.note("compared", what="Tables", got=differences, due={})
        self.controllers.may_race.set()


def main():
    parser = argparse.ArgumentParser("check-deploys", description=__doc__)
    add, path = parser.add_argument, os.path.abspath
    add("--dir", required=True, help="a new folder, for record.jsonl and the programs' files")
    add("--hopcheck", type=path, default="target/debug/hopcheck")
    add("--upgrade-to", type=path, help="also mix in this release, and end by raising the format")
    add("--log-nodes", type=int, default=3)
    add("--rounds", type=int, default=1, help="each has every fault once")
    add("--seed", type=int, default=1, help="decides the faults, though not their timing")
    add("--port", type=int, default=7800, help="the first of 13 free ports")
    add("--server", help="use this new cluster, with fabric.py's network, and hurt only proxies")
    add("--credential", type=path, help="an administrator's, for --server")
    args = parser.parse_args()
    logging.getLogger("finsy").setLevel(logging.CRITICAL + 1)
    os.makedirs(args.dir)
    os.chdir(args.dir)
    with open("record.jsonl", "w") as file:
        record, processes = Record(file), Processes(args.hopcheck)
        try:
            asyncio.run(Run(args, record, processes).perform())
        except (TimeoutError, RuntimeError) as error:
            record.note("compared", what="OnlyTime", got=repr(error), due="an end")
        finally:
            processes.kill_all()
    for what, count in sorted(record.counts().items()):
        print(f"{count:>8} {what}")
    broken = [f"BROKEN {promise}: {evidence:.1000}" for promise, evidence in record.broken()]
    print(*broken[:20] or ["Every promise held."], sep="\n")
    sys.exit(bool(broken))


main()
