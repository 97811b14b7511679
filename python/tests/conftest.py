"""Real clusters, started by `hopcheck up`."""

import contextlib
import json
import os
import random
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from http.client import HTTPConnection
from pathlib import Path
from typing import Any

import pytest

from hopcheck import Change, Client

pytest_plugins = ["browser"]

ROOT = Path(__file__).parents[2]
HOPCHECK = os.environ.get("HOPCHECK_BIN", str(ROOT / "target/debug/hopcheck"))
# Only there to end a test that hangs. Nothing is measured against it.
PATIENCE_S = 120
PORTS = 20

# A name that would be markup, if the console let it.
ODD_SPINE = "<b>spine2</b>"
NETWORK = {
    "switches": [
        {"name": "tor1", "edge_ports": ["h"]},
        {"name": "tor2", "edge_ports": ["h"]},
        {"name": "spine1", "transit": True},
        {"name": ODD_SPINE, "transit": True},
    ],
    "links": [
        [f"tor{rack}", f"up{number}", spine, f"t{rack}"]
        for rack in (1, 2)
        for number, spine in enumerate(["spine1", ODD_SPINE], 1)
    ],
}


def route(switch: str, seq: int, rack: int, *ports: str) -> Change:
    """Sends rack N's prefix, 10.1.N.0/24, out of some ports."""
    dst = f"10.1.{rack}.0/24"
    return {
        "switch": switch,
        "seq": seq,
        "ops": [{"op": "set_route", "dst": dst, "action": {"ports": list(ports)}}],
    }


def healthy_base() -> Iterator[Change]:
    for rack, other in [(1, 2), (2, 1)]:
        yield route(f"tor{rack}", 0, rack, "h")
        yield route(f"tor{other}", 0, rack, "up1", "up2")
        yield route("spine1", 0, rack, f"t{rack}")
        yield route(ODD_SPINE, 0, rack, f"t{rack}")


def eventually(holds: Callable[[], object]) -> None:
    end = time.monotonic() + PATIENCE_S
    while not holds():
        assert time.monotonic() < end, "gave up waiting"
        time.sleep(0.02)


def free_ports() -> int:
    """The first of a block, below the ports that the kernel and the Rust tests take.

    Workers that run tests side by side draw from different blocks.
    """
    worker = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    workers = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", "1"))
    while True:
        first = random.choice(range(18_000, 20_000, PORTS)[worker::workers])
        with contextlib.suppress(OSError):
            for port in range(first, first + PORTS):
                socket.create_server(("127.0.0.1", port)).close()
            return first


def call(
    address: str, path: str, body: bytes | None = None, method: str = "", **headers: str
) -> tuple[int, str, str]:
    """One plain HTTP request. Returns the status, the content type and the text."""
    with contextlib.closing(HTTPConnection(address, timeout=PATIENCE_S)) as connection:
        connection.request(method or ("GET" if body is None else "POST"), path, body, headers)
        response = connection.getresponse()
        return response.status, response.getheader("content-type", ""), response.read().decode()


class Cluster:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.port = free_ports()
        self.gateways = [f"127.0.0.1:{self.port + index}" for index in range(2)]
        self.server = ",".join(self.gateways)
        (folder / "network.json").write_text(json.dumps(NETWORK))

    @contextlib.contextmanager
    def running(self, *more: str) -> Iterator[None]:
        flags = ["--dir", "cluster", "--network", "network.json", "--port", str(self.port)]
        with subprocess.Popen(
            [HOPCHECK, "up", *flags, *more], cwd=self.folder, stdout=subprocess.PIPE, text=True
        ) as up:
            try:
                assert up.stdout is not None
                assert up.stdout.readline().startswith("ready")
                yield
            finally:
                up.terminate()

    def run(self, *args: str, stdin: str = "") -> str:
        return subprocess.check_output([HOPCHECK, *args], cwd=self.folder, input=stdin, text=True)

    def load(self) -> None:
        base = "".join(json.dumps(line) + "\n" for line in healthy_base())
        self.run("load", "--server", self.server, "-", stdin=base)

    def nodes(self) -> list[dict[str, Any]]:
        nodes: list[dict[str, Any]] = json.loads((self.folder / "cluster/nodes.json").read_text())
        return nodes

    def signal(self, name: str, number: signal.Signals) -> None:
        os.kill(next(node["pid"] for node in self.nodes() if node["name"] == name), number)


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    cluster = Cluster(tmp_path)
    with cluster.running():
        cluster.load()
        yield cluster


@pytest.fixture
def client(cluster: Cluster) -> Iterator[Client]:
    with Client(cluster.server) as client:
        yield client
