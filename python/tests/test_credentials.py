"""What each sort of credential may do, over HTTP and, through the command, over gRPC."""

import contextlib
import json
import socket
import socketserver
import ssl
import subprocess
import threading
from collections.abc import Iterator
from pathlib import Path

import pytest
from browser import Page, browsing, trust_and_hold
from conftest import HOPCHECK, Cluster, call, eventually, route

from hopcheck import Change, Client, Rejected, Unreachable

CONFIG = ["--config", "cluster/cluster.toml"]


@pytest.fixture(scope="module")
def secured(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    cluster = Cluster(tmp_path_factory.mktemp("secured"))
    with cluster.running():
        cluster.load()
        nodes = cluster.nodes()
    cluster.run("certs", *CONFIG)
    cluster.run("certs", *CONFIG, "--client", "reader", "--read-only")
    cluster.run("certs", *CONFIG, "--client", "racks", "--switches", "tor*")
    with contextlib.ExitStack() as running:
        for node in nodes:
            process = running.enter_context(subprocess.Popen(node["command"]))
            running.callback(process.kill)
        with Client(cluster.server, credential=credential(cluster, "admin")) as admin:
            eventually(lambda: admin.status()["ready"])
        yield cluster


def credential(cluster: Cluster, name: str) -> Path:
    return cluster.folder / f"cluster/tls/{name}.pem"


def command(cluster: Cluster, holder: str | None, *args: str, stdin: str = "") -> tuple[int, str]:
    flags = ["--credential", str(credential(cluster, holder))] if holder else []
    words = [HOPCHECK, *args, "--server", cluster.server, *flags]
    run = subprocess.run(words, input=stdin, capture_output=True, text=True)
    return run.returncode, run.stdout + run.stderr


def test_a_stranger_sees_only_health(secured: Cluster) -> None:
    statuses = [call(secured.gateways[0], path)[0] for path in ["/healthz", "/metrics", "/"]]
    assert statuses == [200, 401, 401]
    with pytest.raises(Rejected, match="credential"):
        Client(secured.server).status()
    code, text = command(secured, None, "submit", "-", stdin=json.dumps(route("tor1", 1, 2)))
    assert (code, "--credential" in text) == (2, True)


def test_another_clusters_credential_is_an_error_and_no_wait(
    secured: Cluster, tmp_path: Path
) -> None:
    config = (secured.folder / "cluster/cluster.toml").read_text().replace("local-", "other-")
    (tmp_path / "cluster").mkdir()
    (tmp_path / "cluster/cluster.toml").write_text(config)
    other = Cluster(tmp_path)
    other.run("certs", *CONFIG)
    other.server = secured.server
    with pytest.raises(Rejected, match="TLS"):
        Client(secured.server, credential=credential(other, "admin")).status()
    code, text = command(other, "admin", "watch")
    assert (code, "TLS" in text) == (2, True)


def test_a_reader_may_try_but_not_record(secured: Cluster) -> None:
    with Client(secured.server, credential=credential(secured, "reader")) as reader:
        assert reader.submit([route("spine1", 1, 2, "t2")], dry_run=True)[0].position is not None
        assert "may not change" in str(reader.submit([route("spine1", 1, 2, "t2")])[0].reason)
        with pytest.raises(Rejected, match="administrator"):
            reader.edit([{"op": "add_vrf", "vrf": "blue"}])
    code, text = command(secured, "reader", "load", "-")
    assert (code, "administrator" in text) == (2, True)


def test_a_switchs_credential_covers_only_its_switches(secured: Cluster) -> None:
    def replay(switch: str) -> tuple[int, str]:
        line = {"switch": switch, "seq": 1, "at_us": 0, "time_us": 0, "ops": []}
        return command(secured, "racks", "replay", "--processes=2", "-", stdin=json.dumps(line))

    assert replay("tor2")[0] == 0
    code, text = replay("spine1")
    assert (code, "may not report for `spine1`" in text) == (2, True)


def test_the_history_names_who_sent_each_change_and_edit(secured: Cluster) -> None:
    secured.run("certs", *CONFIG, "--client", "deployer", "--switches", "tor1")
    with Client(secured.server, credential=credential(secured, "deployer")) as deployer:
        for flags in [(False, False), (True, False), (True, True)]:
            change: Change = {"switch": "tor1", "seq": deployer.next_seq("tor1"), "ops": []}
            assert deployer.submit([change], if_safe=flags[0], atomic=flags[1])[0].passed
        with pytest.raises(Rejected, match="may not report for `spine1`"):
            deployer.progress({"spine1": 0}, 1)
    with Client(secured.server, credential=credential(secured, "admin")) as admin:
        admin.edit([{"op": "add_vrf", "vrf": "red"}])
        admin.set_intents([], allow_empty=True)
        assert [it.sender for it in admin.history()][:5] == ["admin"] * 2 + ["deployer"] * 3
        assert [it.verdict.switch for it in admin.history(sender="deployer")] == ["tor1"] * 3


def test_a_revoked_credential_stops_a_call_that_would_wait_for_ever(secured: Cluster) -> None:
    secured.run("certs", *CONFIG, "--client", "leaver", "--switches", "tor1")
    with Client(secured.server, credential=credential(secured, "leaver")) as leaver:
        leaver.status()
        secured.run("certs", *CONFIG, "--revoke", "leaver")
        long: Change = {**route("tor1", 99, 2, "up1"), "meta": "x" * 500_000}
        for changes in [[long], [long] * 40]:
            with pytest.raises(Rejected, match="revoked"):
                leaver.submit(changes)
        with pytest.raises(Rejected, match="revoked"):
            next(leaver.watch(0))


def test_a_revoked_gateway_is_left_for_another_and_nothing_is_sent_to_its_credential(
    secured: Cluster,
) -> None:
    admin = credential(secured, "admin")
    secured.run("certs", *CONFIG, "--revoke", "gateway1")
    with Client(secured.server, credential=admin) as client:
        assert client.status()["ready"]

    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(credential(secured, "gateway1"))
    honest = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    honest.load_cert_chain(admin)
    honest.load_verify_locations(admin)
    host, port = secured.gateways[1].split(":")
    first_bytes = set()

    class StandIn(socketserver.BaseRequestHandler):
        """Has the revoked credential, and passes all that it is sent to a working gateway."""

        def handle(self) -> None:
            with (
                contextlib.suppress(OSError),
                context.wrap_socket(self.request, server_side=True) as near,
                socket.create_connection((host, int(port))) as plain,
                honest.wrap_socket(plain, server_hostname="hopcheck") as far,
            ):
                if request := near.recv(1 << 16):
                    first_bytes.add(request[:1])
                    far.sendall(request)
                    near.sendall(far.recv(1 << 16))

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), StandIn) as stand_in:
        threading.Thread(target=stand_in.serve_forever, daemon=True).start()
        address = f"127.0.0.1:{stand_in.server_address[1]}"

        def is_told_why() -> bool:
            with pytest.raises(Unreachable) as raised:
                Client(address, credential=admin, timeout_s=1).status()
            return "`gateway1` has been revoked" in str(raised.value)

        try:
            eventually(is_told_why)
        finally:
            stand_in.shutdown()
    assert first_bytes == {b"\x16"}


@contextlib.contextmanager
def browsing_as(secured: Cluster, holder: str, home: Path) -> Iterator[Page]:
    held = credential(secured, holder)
    trust_and_hold(home, held.with_name("authority.crt"), held)
    # Another test revokes the first gateway.
    origin = f"https://{secured.gateways[1]}"
    any_certificate: dict[str, object] = {f"{origin},*": {"setting": {"filters": [{}]}}}
    settings = {"profile.content_settings.exceptions.auto_select_certificate": any_certificate}
    with browsing(home, settings) as page:
        page.browser.get(origin)
        yield page


def test_a_browser_with_a_credential_finds_changes_by_their_sender(
    secured: Cluster, tmp_path: Path
) -> None:
    with Client(secured.server, credential=credential(secured, "racks")) as racks:
        seq = racks.next_seq("tor2")
        racks.submit([{"switch": "tor2", "seq": seq, "ops": []}])
    with browsing_as(secured, "reader", tmp_path) as page:
        page.type("history", sender="reader\n")
        page.shows("#found-note", "0 found")
        page.type("history", sender="racks\n")
        page.shows("#found li", f"tor2 seq {seq}")
        page.click("#found button")
        page.shows("#facts", "Senderracks")


def test_a_browser_that_may_not_search_the_history_says_what_it_lacks(
    secured: Cluster, tmp_path: Path
) -> None:
    secured.run("certs", *CONFIG, "--client", "router", "--switches", "tor1", "--own-rules-only")
    with browsing_as(secured, "router", tmp_path) as page:
        page.shows("#feed-problem", "Turned-down changes aren't listed: this credential may read")


def test_the_credential_is_read_only_once(secured: Cluster, tmp_path: Path) -> None:
    (copy := tmp_path / "copy.pem").write_bytes(credential(secured, "reader").read_bytes())
    with Client(secured.server, credential=copy) as client:
        copy.unlink()
        assert client.status()["leader"]


@pytest.mark.parametrize("error", [ssl.SSLEOFError, ssl.SSLZeroReturnError, ssl.SSLSyscallError])
def test_a_closed_handshake_is_tried_again(
    secured: Cluster, monkeypatch: pytest.MonkeyPatch, error: type[ssl.SSLError]
) -> None:
    def close_once(*_: object, **__: object) -> None:
        monkeypatch.undo()
        raise error

    monkeypatch.setattr(ssl.SSLSocket, "do_handshake", close_once)
    with Client(secured.server, credential=credential(secured, "reader")) as client:
        assert client.status()["leader"]
