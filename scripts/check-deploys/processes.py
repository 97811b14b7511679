"""The programs under test: a cluster on loopback, and two proxies. Every connection has TLS."""

import asyncio
import json
import subprocess
from pathlib import Path
from signal import SIGCONT, SIGKILL

import fabric
from switches import EXAMPLE

PROXIES = ["proxy0", "proxy1"]
# An exit status.
UNKNOWN = 3


class Processes:
    """They run in the current folder, and each logs to NAME.log."""

    def __init__(self, hopcheck):
        self.hopcheck, self.commands, self.running = hopcheck, {}, {}
        self.client_flags = []

    async def run(self, *args, ok=(0,)):
        command = [self.hopcheck, *map(str, args)]
        pipes = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        process = await asyncio.create_subprocess_exec(*command, **pipes)
        out, errors = await process.communicate()
        if process.returncode not in ok:
            raise RuntimeError(f"{command} failed: {errors.decode()}")
        return process.returncode, out.decode()

    async def ask(self, *args, ok=(0,)):
        _, out = await self.run(*args, *self.client_flags, "--json", ok=ok)
        return [json.loads(line) for line in out.splitlines()]

    async def until_no_switch_is_blind(self):
        while (await self.run("audit", *self.client_flags, ok=(0, 1, UNKNOWN)))[0] == UNKNOWN:
            await asyncio.sleep(0.2)

    def named(self, *prefixes):
        return [name for name in self.commands if name.startswith(prefixes)]

    def start_the_dead(self):
        for name in self.commands.keys() - self.running.keys():
            with open(f"{name}.log", "a") as log:
                self.running[name] = subprocess.Popen(self.commands[name], stdout=log, stderr=log)

    def send(self, names, signal):
        for name in names:
            if self.running[name].poll() is not None:
                raise RuntimeError(f"{name} has stopped by itself")
            self.running[name].send_signal(signal)

    async def end(self, names, signal=SIGKILL):
        self.send(names, signal)
        for name in names:
            await asyncio.to_thread(self.running[name].wait)
            del self.running[name]

    async def mend(self):
        """Returns the status, once the cluster is whole."""
        self.send(self.running, SIGCONT)
        self.start_the_dead()
        while True:
            await asyncio.sleep(0.2)
            for status in await self.ask("status", ok=range(4)):
                if status["redundant"] and all(it["caught_up"] for it in status["nodes"]):
                    return status

    def kill_all(self):
        for process in self.running.values():
            process.kill()

    async def add_cluster(self, first_port, log_nodes):
        lines, gateways = ['cluster = "deploys"', 'network = "network.json"'], []
        for role, count in [("log", log_nodes), ("verifier", 3), ("gateway", 2)]:
            for name in (f"{role}{n}" for n in range(count)):
                address = f"127.0.0.1:{first_port + len(self.commands)}"
                node = {"name": name, "role": role, "address": address}
                node |= {"data_dir": name} if role == "log" else {"threads": 2}
                lines += ["[[nodes]]", *(f"{key} = {json.dumps(it)}" for key, it in node.items())]
                gateways += [address] * (role == "gateway")
                flags = ["--config", "cluster.toml", "--name", name]
                self.commands[name] = [self.hopcheck, "node", *flags]
        write("network.json", [json.dumps(fabric.network())])
        write("cluster.toml", ["shards = 3", *lines])
        await self.run("certs", "--config", "cluster.toml")
        self.client_flags = ["--server", ",".join(gateways), "--credential", "tls/admin.pem"]

    def add_proxies(self, switch_address, addresses):
        """Neighbours are behind different proxies, so only the cluster can order their installs."""
        tls = '{ authority = "p4ca.crt", certificate = "p4.crt", key = "p4.key" }'
        ports = ", ".join(f'{number} = "{name}"' for number, name in fabric.PORTS.items())
        for index, name in enumerate(PROXIES):
            lines = [f'listen = "{addresses[index]}"', 'mode = "enforce"', "late_write_ms = 2000"]
            lines += [f'mapping = "{EXAMPLE}/mapping.toml"']
            lines += [f"controller_tls = {tls}", f"switch_tls = {tls}"]
            for switch in fabric.SWITCHES[index :: len(PROXIES)]:
                lines += ["[[switches]]", f'name = "s{switch}"', f'address = "{switch_address}"']
                lines += [f"device_id = {switch + 1}", f"ports = {{ {ports} }}"]
            write(f"{name}.toml", lines)
            self.commands[name] = [self.hopcheck, "proxy", *self.client_flags, f"{name}.toml"]


def make_p4_certificates():
    """One certificate serves the controllers, the proxies and the switches."""
    new = "openssl req -x509 -newkey rsa:2048 -nodes"
    for flags in [
        "-subj /CN=authority -keyout p4ca.key -out p4ca.crt",
        "-subj /CN=p4 -keyout p4.key -out p4.crt -CA p4ca.crt -CAkey p4ca.key"
        " -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE",
    ]:
        subprocess.run(f"{new} {flags}".split(), check=True, capture_output=True)
    return (Path(name).read_bytes() for name in ("p4ca.crt", "p4.crt", "p4.key"))


def write(path, lines):
    with open(path, "w") as file:
        print(*lines, sep="\n", file=file)
