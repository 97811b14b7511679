#!/usr/bin/env python3
"""Runs a cluster and a proxy with simulated switches, and programs those with finsy."""

import asyncio
import contextlib
import json
import logging
import subprocess
import sys
import tempfile
from pathlib import Path

import finsy

HERE = Path(__file__).parent
TUTORIAL = HERE.parent / "tutorial"
P4INFO = HERE / "router.p4info.txtpb"
DEVICES = {"leaf1": 1, "spine1": 2, "border": 3}
RACK1, RACK2, DEFAULT = "10.1.1.0/24", "10.1.2.0/24", "0.0.0.0/0"


def route(dst, port):
    action = finsy.P4TableAction("forward", port=port)
    return finsy.P4TableEntry("routes", match=finsy.P4TableMatch(dst=dst), action=action)


async def control(address):
    """An ordinary controller, which knows nothing of hopcheck."""
    async with contextlib.AsyncExitStack() as stack:
        switches = {}
        for name, device_id in DEVICES.items():
            options = finsy.SwitchOptions(p4info=P4INFO, p4blob=b"none", device_id=device_id)
            switches[name] = await stack.enter_async_context(finsy.Switch(name, address, options))

        await switches["leaf1"].insert([route(RACK1, 3)])
        await switches["spine1"].insert([route(RACK1, 1), route(RACK2, 2)])
        await switches["border"].insert([route(RACK1, 1), route(RACK2, 1), route(DEFAULT, 3)])
        await switches["spine1"].insert([route(DEFAULT, 3)])
        await switches["leaf1"].insert([route(DEFAULT, 1)])
        print("The fabric is programmed.")

        withdrawal = ("spine1", f"delete {RACK2}", -route(RACK2, 2))
        detour = ("border", f"send {RACK2} to spine2", ~route(RACK2, 2))
        for name, what, update in [withdrawal, detour, withdrawal]:
            try:
                await switches[name].write([update])
                print(f"{name}: {what}: installed")
            except finsy.P4ClientError as error:
                print(f"{name}: {what}: {error.details[0].canonical_code.name}")
                print("  " + error.details[0].message.replace("\n", "\n  "))


def main(port):
    server, proxy, switches = (f"127.0.0.1:{port + offset}" for offset in (0, 18, 19))
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as stack:

        def start(*args):
            command = ["hopcheck", *map(str, args)]
            pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
            process = stack.enter_context(subprocess.Popen(command, cwd=folder, **pipes))
            stack.callback(process.terminate)
            while not (line := process.stdout.readline()).startswith("ready"):
                print(line or sys.exit(f"hopcheck {args[0]} has stopped"), end="", file=sys.stderr)

        start("up", "--dir", "cluster", "--network", TUTORIAL / "network.json", "--port", port)
        base = (TUTORIAL / "base.jsonl").read_text().splitlines(keepends=True)
        others = "".join(line for line in base if json.loads(line)["switch"] not in DEVICES)
        load = ["hopcheck", "load", "--server", server, "-"]
        subprocess.run(load, input=others, text=True, check=True, capture_output=True)

        config = (HERE / "proxy.toml").read_text()
        config = config.replace("127.0.0.1:9559", proxy).replace("127.0.0.1:9560", switches)
        Path(folder, "proxy.toml").write_text(config)
        Path(folder, "mapping.toml").write_text((HERE / "mapping.toml").read_text())
        start("proxy", "--server", server, "--simulate", "proxy.toml")
        asyncio.run(control(proxy))


if __name__ == "__main__":
    logging.getLogger("finsy").setLevel(logging.CRITICAL)
    main(int(sys.argv[1]) if sys.argv[1:] else 7100)
