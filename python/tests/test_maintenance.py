"""Maintenance windows, with a real webhook."""

import json
import signal
import subprocess
import threading
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

import pytest
from conftest import HOPCHECK, ODD_SPINE, Cluster, eventually, route

from hopcheck import Change, Client

Alerts = list[dict[str, Any]]


@pytest.fixture
def alerts(cluster: Cluster) -> Iterator[Alerts]:
    """All that are posted."""
    posted: Alerts = []

    class Receiver(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            posted.extend(
                json.loads(self.rfile.read(int(self.headers["content-length"])))["alerts"]
            )
            self.send_response(204)
            self.end_headers()

    with ThreadingHTTPServer(("127.0.0.1", 0), Receiver) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{server.server_port}/"
        cluster.run("alerts", "--server", cluster.server, "--webhook", url, "--after", "1s")
        yield posted
        server.shutdown()


def open_window(cluster: Cluster, switch: str, length: str = "1h") -> str:
    words = ["maintenance", "--server", cluster.server, "--json", switch, "--for", length]
    return str(json.loads(cluster.run(*words))["id"])


def paged(alerts: Alerts, status: str = "firing") -> set[str]:
    """The destinations of faults, and the switches of other alerts."""
    own = (it for it in alerts if it["status"] == status)
    return {it["annotations"].get("destinations") or it["labels"]["switch"] for it in own}


def discard(switch: str, seq: int, rack: int) -> Change:
    dst = f"10.1.{rack}.0/24"
    return {
        "switch": switch,
        "seq": seq,
        "ops": [{"op": "set_route", "dst": dst, "action": "discard"}],
    }


@pytest.mark.parametrize("worked_on", ["spine1", "tor1"], ids=["its-change", "its-subnet"])
def test_only_its_own_fault_waits_for_the_window_to_end(
    cluster: Cluster, client: Client, alerts: Alerts, worked_on: str
) -> None:
    window = open_window(cluster, worked_on)
    [verdict] = client.submit([discard("spine1", 1, 1)])
    assert (verdict.result, verdict.raw.get("expected")) == ("unsafe", None)
    client.submit([discard(ODD_SPINE, 1, 2)])
    eventually(lambda: paged(alerts))
    assert paged(alerts) == {"10.1.2.0/24"}

    # A new leader knows the window, and what it holds back.
    cluster.signal(client.status()["leader"], signal.SIGKILL)
    client.submit([route(ODD_SPINE, 2, 2, "t2")])
    eventually(lambda: paged(alerts, "resolved"))
    assert paged(alerts) == {"10.1.2.0/24"}
    client.withdraw_waiver(window)
    eventually(lambda: "10.1.1.0/24" in paged(alerts))


def test_a_blind_spot_pages_when_its_window_runs_out(
    cluster: Cluster, client: Client, alerts: Alerts
) -> None:
    open_window(cluster, "tor1", "15s")
    client.submit([route("tor1", 2, 1, "h"), route("tor2", 2, 2, "h")], deadline_ms=500)
    eventually(lambda: "tor1" in paged(alerts))
    assert not client.waivers()[0]["active"]
    assert "tor2" in paged(alerts)


def test_an_alert_that_fires_already_ends_only_with_its_fault(
    cluster: Cluster, client: Client, alerts: Alerts
) -> None:
    client.submit([discard("spine1", 1, 1)])
    eventually(lambda: paged(alerts))
    open_window(cluster, "spine1")
    client.submit([discard(ODD_SPINE, 1, 2)])
    eventually(lambda: "10.1.2.0/24" in paged(alerts))
    client.submit([route(ODD_SPINE, 2, 2, "t2")])
    eventually(lambda: paged(alerts, "resolved"))
    assert paged(alerts, "resolved") == {"10.1.2.0/24"}


def test_a_misspelt_switch_opens_no_window(cluster: Cluster, client: Client) -> None:
    words = [HOPCHECK, "maintenance", "--server", cluster.server, "tor1", "tro*", "--for", "1h"]
    run = subprocess.run(words, capture_output=True, text=True)
    assert (run.returncode, 'no switch "tro*"' in run.stderr) == (2, True)
    assert client.waivers() == []
