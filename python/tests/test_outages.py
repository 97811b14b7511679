"""No call waits for good at a gateway that can't answer it."""

import contextlib
import json
import re
import signal
import socket
import subprocess
import threading
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from conftest import HOPCHECK, PATIENCE_S, Cluster, call, eventually, free_ports, route

from hopcheck import Client


@contextlib.contextmanager
def balancer(choose: Callable[[int], str]) -> Iterator[str]:
    """Passes each connection on to the address that is chosen for its number."""

    def copy(source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError), source:
            while data := source.recv(1 << 16):
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def serve() -> None:
        with contextlib.suppress(OSError):
            for number, (near, _) in enumerate(iter(listener.accept, None)):
                host, port = choose(number).split(":")
                far = socket.create_connection((host, int(port)))
                for ends in [(near, far), (far, near)]:
                    threading.Thread(target=copy, args=ends, daemon=True).start()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=serve, daemon=True).start()
        yield f"127.0.0.1:{listener.getsockname()[1]}"


@pytest.fixture
def cut_off(cluster: Cluster) -> Iterator[str]:
    """A further gateway, in whose cluster file all nodes have ports that nothing listens on."""
    first, file = free_ports(), cluster.folder / "cluster/cut-off.toml"
    text = (cluster.folder / "cluster/cluster.toml").read_text()
    file.write_text(
        re.sub(r"(?<=127.0.0.1:)\d+", lambda it: str(int(it[0]) - cluster.port + first), text)
    )

    def answers() -> bool:
        with contextlib.suppress(OSError):
            return call(f"127.0.0.1:{first}", "/healthz")[0] == 200
        return False

    with subprocess.Popen([HOPCHECK, "node", "--config", file, "--name", "gateway1"]) as gateway:
        try:
            eventually(answers)
            yield f"127.0.0.1:{first}"
        finally:
            gateway.kill()


@pytest.mark.parametrize("misled", [0, 1])
def test_the_command_leaves_a_cut_off_gateway_behind_a_balancer(
    cluster: Cluster, cut_off: str, misled: int
) -> None:
    with balancer(lambda number: cut_off if number == misled else cluster.gateways[0]) as address:
        command, line = [HOPCHECK, "submit", "--server", address, "-"], route("tor1", 1, 2, "up1")
        subprocess.run(command, input=json.dumps(line), text=True, timeout=PATIENCE_S, check=True)


def test_so_does_python(cluster: Cluster, cut_off: str) -> None:
    with (
        balancer(lambda number: cluster.gateways[0] if number else cut_off) as address,
        Client(address) as client,
    ):
        [verdict] = client.submit([route("tor1", 1, 2, "up1")], deadline_ms=PATIENCE_S * 1000)
        assert verdict.result == "safe"


def test_a_paused_gateway_is_left_before_there_is_a_base(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path)
    with cluster.running(), Client(cluster.server) as client:
        cluster.signal("gateway1", signal.SIGSTOP)
        try:
            assert client.status()["leader"]
        finally:
            cluster.signal("gateway1", signal.SIGCONT)


def test_an_error_that_repeats_a_very_long_name_still_ends_the_command(cluster: Cluster) -> None:
    command = [HOPCHECK, "history", "--server", cluster.server, "--switch", "é" * 30_000]
    run = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S)
    assert (run.returncode, "switch" in run.stderr) == (2, True)
