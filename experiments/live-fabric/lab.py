"""Three leaves under two spines that run FRR, a cluster with TLS, and a webhook receiver.

Host N has an address in each /26 of 10.1.N.0/24. The link between leaf L and spine S is
10.2.LS.0/31, with the spine at `.0`. The cluster is on the routers' management network.
"""

import atexit
import json
import os
import subprocess
import threading
import time
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

Json = dict[str, Any]

RACKS = [1, 2, 3]
PLANES = [1, 2]
LEAVES = [f"leaf{it}" for it in RACKS]
ROUTERS = LEAVES + [f"spine{it}" for it in PLANES]
HOST_BYTES = [10, 70, 130, 200]
# Each flow is sent from all of these, so that it takes several of its paths.
SOURCE_BYTES = [10, 11, 12]
FPM_ROUTER = "spine2"
DAEMONS = ["zebra", "staticd", "bgpd"]
OFFICE = "192.168.0.254"
LOG_NODES = ["log1", "log2", "log3"]
NODES = [*LOG_NODES, "verifier1", "verifier2", "gateway1", "gateway2"]
FIREWALL = """
table inet filter {
  chain forward { type filter hook forward priority 0; tcp dport 23 drop; }
}"""
DUMPS = """
ip -j -4 route show table all > route4.json; ip -j -6 route show table all > route6.json
ip -j -d addr > addr.json; ip -j -4 rule > rule4.json; ip -j -6 rule > rule6.json
ip -j netconf > netconf.json; nft -j list ruleset > nft.json; ip -j neigh show nud all > neigh.json
sysctl net.ipv4.conf > sysctl4.txt; sysctl net.ipv6.conf > sysctl6.txt
"""
STARTED = time.monotonic()


def say(text: str) -> None:
    print(f"{time.monotonic() - STARTED:6.1f}  {text}", flush=True)


def until(what: str, test: Callable[[], object], seconds: float = 90) -> None:
    """The time is generous, so that only a wrong run fails, and no slow one."""
    end = time.monotonic() + seconds
    while not test():
        if time.monotonic() > end:
            raise TimeoutError(f"not in {seconds} s: {what}")
        time.sleep(0.1)


def inside(node: str | None) -> list[str]:
    return ["ip", "netns", "exec", node] if node else []


def sh(node: str | None, script: str) -> str:
    done = subprocess.run([*inside(node), "sh", "-ec", script], capture_output=True, text=True)
    if done.returncode:
        raise RuntimeError(f"{node}: {script}: {done.stdout}{done.stderr}")
    return done.stdout


def configure(router: str, *lines: str) -> None:
    commands = " ".join(f"-c '{it}'" for it in ["configure", *lines])
    sh(router, f"vtysh --vty_socket {Path(router).resolve()} {commands}")


def gateway_of(router: str, port: str) -> str:
    """The address at the far end of a link."""
    own, other = router[-1], port[-1]
    return f"10.2.{own}{other}.0" if router in LEAVES else f"10.2.{other}{own}.1"


def links_of(router: str) -> list[str]:
    return [f"up{it}" for it in PLANES] if router in LEAVES else [f"down{it}" for it in RACKS]


def bgp_of(router: str) -> str:
    return f"router bgp 6500{router[-1] if router in LEAVES else 0}"


def has_converged() -> bool:
    """Each leaf reaches the other racks and loopbacks by both spines."""
    routes = [sh(it, "ip route show proto bgp") for it in LEAVES]
    return all(it.count("nexthop via") == 2 * len(PLANES) * (len(RACKS) - 1) for it in routes)


class Pager(ThreadingHTTPServer):
    """What a plain webhook receiver knows. It drops the alerts that a group's post doesn't list."""

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 9000), PagerRequest)
        self.groups: dict[str, list[Json]] = {}
        self.begun: list[Json] = []
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def take(self, post: Json) -> None:
        name = post["groupLabels"]["alertname"]
        known = [it["labels"] for it in self.groups.get(name, [])]
        for alert in post["alerts"]:
            if (alert["status"] == "firing") != (alert["labels"] in known):
                say(f"    {alert['status']}: {name}: {alert['annotations'].get('summary')}")
                self.begun += [alert] * (alert["status"] == "firing")
        self.groups[name] = [it for it in post["alerts"] if it["status"] == "firing"]

    def fires(self, name: str) -> bool:
        return bool(self.groups.get(name))

    def is_silent(self) -> bool:
        return not any(self.groups.values())


class PagerRequest(BaseHTTPRequestHandler):
    server: Pager

    def do_HEAD(self) -> None:
        self.send_response(200)
        self.end_headers()

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        with open("posts.jsonl", "ab") as posts:
            posts.write(body + b"\n")
        self.server.take(json.loads(body))
        self.do_HEAD()

    def log_message(self, *_: object) -> None:
        pass


class Lab:
    """Its files, and each process's output, are in the current folder."""

    def __init__(self, binary: str) -> None:
        self.binary = binary
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        os.environ["HOPCHECK_SERVER"] = f"{OFFICE}:7005,{OFFICE}:7006"
        os.environ["HOPCHECK_CREDENTIAL"] = str(Path("tls/admin.pem").resolve())
        atexit.register(self.end)
        wire()
        for router in ROUTERS:
            write_frr_files(router)
            for daemon in DAEMONS:
                self.start_daemon(router, daemon)
        until("BGP converges", has_converged)
        self.start_cluster()
        for router in ROUTERS:
            self.must("certs", "--config", "cluster.toml", "--client", router, "--switches", router)
            self.start_agent(router)
        until(
            "each agent reports", lambda: all(os.stat(f"{it}/agent.out").st_size for it in ROUTERS)
        )
        self.until_whole()
        self.pager = Pager()
        self.must("alerts", "--webhook", "http://127.0.0.1:9000/hook")

    def start_cluster(self) -> None:
        for router in ROUTERS:
            sh(router, f"mkdir -p dumps/{router}; cd dumps/{router}{DUMPS}")
        self.must("import", "linux", "dumps", "--out", "model")
        text = 'cluster = "lab"\nnetwork = "model/network.json"\nnodes = [\n'
        for index, name in enumerate(NODES):
            disk = f', data_dir = "{name}"' if name in LOG_NODES else ""
            place = f'address = "{OFFICE}:{7000 + index}", machine = "{name}"'
            text += f'  {{ name = "{name}", role = "{name[:-1]}", {place}, threads = 2{disk} }},\n'
        Path("cluster.toml").write_text(text + "]\n")
        self.must("certs", "--config", "cluster.toml")
        for name in NODES:
            self.start_node(name)
        until("the cluster answers", self.status)
        self.must("load", "model/base.jsonl")

    def run(self, *args: str, text: str = "") -> subprocess.CompletedProcess[str]:
        command = [self.binary, *args]
        return subprocess.run(command, input=text, capture_output=True, text=True, timeout=120)

    def must(self, *args: str) -> str:
        done = self.run(*args)
        if done.returncode:
            raise RuntimeError(f"{args}: {done.stdout}{done.stderr}")
        return done.stdout

    def status(self) -> Json:
        return dict(json.loads(self.run("status", "--json").stdout or "{}"))

    def until_whole(self) -> None:
        def is_whole() -> bool:
            status = self.status()
            nodes = status.get("nodes", [])
            is_redundant = status.get("redundant") and all(it["caught_up"] for it in nodes)
            return bool(is_redundant and not status.get("blind_spots"))

        until("the cluster is whole, and no switch is blind", is_whole)

    def spawn(self, name: str, command: list[str]) -> None:
        with open(f"{name}.out", "a") as out, open(f"{name}.err", "a") as err:
            self.processes[name] = subprocess.Popen(command, stdout=out, stderr=err)

    def kill(self, *names: str) -> None:
        for name in names:
            say(f"  kill {name}")
            process = self.processes.pop(name)
            if process.poll() is not None:
                raise RuntimeError(f"{name} had ended by itself")
            process.kill()
            process.wait()

    def end(self) -> None:
        for process in self.processes.values():
            process.kill()
            process.wait()

    def start_node(self, name: str) -> None:
        self.spawn(name, [self.binary, "node", "--config", "cluster.toml", "--name", name])

    def start_agent(self, router: str, binary: str | None = None) -> None:
        flags = ["--json", "--switch", router, "--credential", f"tls/{router}.pem"]
        flags += ["--fpm", "127.0.0.1:2620"] * (router == FPM_ROUTER)
        self.spawn(f"{router}/agent", [*inside(router), binary or self.binary, "agent", *flags])

    def start_daemon(self, router: str, daemon: str) -> None:
        folder = Path(router).resolve()
        (folder / f"{daemon}.vty").unlink(missing_ok=True)
        flags = ["-P", "0", "--vty_socket", str(folder), "-z", f"{folder}/zserv"]
        flags += ["-f", f"{folder}/{daemon}.conf", "-i", f"{folder}/{daemon}.pid"]
        flags += ["-M", "dplane_fpm_nl"] * ((router, daemon) == (FPM_ROUTER, "zebra"))
        self.spawn(f"{router}/{daemon}", [*inside(router), f"/usr/lib/frr/{daemon}", *flags])
        until(f"{daemon} listens", (folder / f"{daemon}.vty").exists)


def wire() -> None:
    sh(None, "mkdir -p /run/netns; mount -t tmpfs tmpfs /run/netns; ip link set lo up")
    sh(None, f"ip link add oob up type bridge; ip addr add {OFFICE}/24 dev oob")
    for index, router in enumerate(ROUTERS, 1):
        sh(None, f"ip netns add {router}")
        sh(None, f"ip link add {router} up master oob type veth peer name eth0 netns {router}")
        sh(router, f"ip addr add 192.168.0.{index}/24 dev eth0; ip link set eth0 up")
        sh(router, "ip link set lo up; sysctl net.ipv4.ip_forward=1 net.ipv4.conf.all.rp_filter=0")
        sh(router, "sysctl net.ipv4.conf.default.rp_filter=0 net.ipv4.conf.eth0.rp_filter=0")
        sh(router, f"echo '{FIREWALL}' | nft -f -")
    for rack, leaf in zip(RACKS, LEAVES, strict=True):
        sh(None, f"ip netns add h{rack}")
        cable((leaf, "host", f"10.1.{rack}.1/24"), (f"h{rack}", "eth", f"10.1.{rack}.10/24"))
        sh(f"h{rack}", f"ip link set lo up; ip route add default via 10.1.{rack}.1")
        for byte in HOST_BYTES[1:] + SOURCE_BYTES[1:]:
            sh(f"h{rack}", f"ip addr add 10.1.{rack}.{byte}/24 dev eth")
        sh(leaf, f"ip addr add 10.0.1.{rack}/32 dev lo")
        for plane in PLANES:
            link = f"10.2.{rack}{plane}"
            near = (leaf, f"up{plane}", f"{link}.1/31")
            cable(near, (f"spine{plane}", f"down{rack}", f"{link}.0/31"))


def cable(a: tuple[str, str, str], b: tuple[str, str, str]) -> None:
    """Each end is a node, its port and its address."""
    sh(a[0], f"ip link add name {a[1]} type veth peer name {b[1]} netns {b[0]}")
    for node, port, address in [a, b]:
        sh(node, f"ip addr add {address} dev {port}; ip link set dev {port} up")


def write_frr_files(router: str) -> None:
    bgp = f"{bgp_of(router)}\n no bgp ebgp-requires-policy\n"
    for port in links_of(router):
        neighbour = f" neighbor {gateway_of(router, port)}"
        bgp += f"{neighbour} remote-as external\n{neighbour} timers connect 1\n"
    if router in LEAVES:
        rack = router[-1]
        bgp += f" address-family ipv4\n  network 10.1.{rack}.0/24\n  network 10.0.1.{rack}/32\n"
    # Otherwise zebra may reuse a group from which the kernel has dropped a shut link's next hop.
    zebra = "zebra nexthop-group keep 1\n"
    zebra += "fpm address 127.0.0.1\n" * (router == FPM_ROUTER)
    Path(router).mkdir()
    Path(router).chmod(0o777)
    for daemon, text in zip(DAEMONS, [zebra, "", bgp], strict=True):
        Path(router, f"{daemon}.conf").write_text(text)
