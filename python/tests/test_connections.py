"""The client against stand-ins for gateways, whose connections fail in chosen ways."""

import contextlib
import itertools
import json
import multiprocessing
import socket
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import TypeVar

import pytest
from conftest import PATIENCE_S, free_ports, route

from hopcheck import Change, Client, Error, Unreachable

T = TypeVar("T")
CHANGE = route("tor1", 1, 2, "up1")
TCP_REPAIR = 19


def answer(*lines: object) -> bytes:
    body = "".join(json.dumps(line) + "\n" for line in lines).encode()
    return b"HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: %d\r\n\r\n" % len(body) + body


SAFE = answer({"result": "safe"})


@contextlib.contextmanager
def gateway(respond: Callable[[BaseHTTPRequestHandler], bytes]) -> Iterator[str]:
    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.rfile.read(int(self.headers.get("content-length", 0)))
            with contextlib.suppress(OSError):
                self.wfile.write(respond(self))

        def do_POST(self) -> None:
            self.do_GET()

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def in_time(work: Callable[[], T]) -> T:
    """Fails, and doesn't hang, if `work` never ends."""
    result: Future[T] = Future()

    def run() -> None:
        try:
            result.set_result(work())
        except Exception as error:
            result.set_exception(error)

    threading.Thread(target=run, daemon=True).start()
    return result.result(PATIENCE_S)


def test_an_answer_that_is_cut_anywhere_is_asked_for_again() -> None:
    whole = answer({"kind": "loop", "header": {}, "paths": []})
    answers = (whole[:length] for length in range(len(whole) + 1))
    with gateway(lambda _: next(answers)) as address, Client(address) as client:
        assert [fault.kind for fault in client.audit()] == ["loop"]
    assert next(answers, None) is None


def test_too_few_verdicts_are_an_error() -> None:
    with gateway(lambda _: SAFE) as address, pytest.raises(Error, match="1 verdicts for 2"):
        Client(address).submit([CHANGE, CHANGE])


def test_the_lines_of_an_atomic_step_share_its_witnesses() -> None:
    witnesses = [{"kind": "loop", "header": {}, "paths": []}]
    lines = [{"seq": seq, "result": "unsafe", "violations": witnesses} for seq in (1, 2)]
    with gateway(lambda _: answer(*lines)) as address:
        first, second = Client(address).submit([CHANGE, CHANGE], dry_run=True, atomic=True)
    assert ([first.raw, second.raw], second.seq, len(first.violations)) == (lines, 2, 1)
    assert second.violations is first.violations


def test_a_connection_whose_other_end_has_vanished_is_left() -> None:
    with socket.socket() as probe:
        try:
            probe.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
        except OSError:
            pytest.skip("closing a socket without a word needs root on Linux")

    def serve() -> None:
        with listener.accept()[0] as first:
            request = b""
            while not request.endswith(b"}\n"):
                request += first.recv(1 << 16)
            # This acknowledges the request, so the client has nothing to send again.
            first.sendall(b"H")
            first.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 1)
            time.sleep(0.5)
            first.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
        with listener.accept()[0] as second:
            second.sendall(SAFE)
            done.wait()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        done, client = threading.Event(), Client(f"127.0.0.1:{listener.getsockname()[1]}")
        threading.Thread(target=serve, daemon=True).start()
        assert in_time(lambda: client.submit([CHANGE]))[0].result == "safe"
        done.set()


def test_a_gateway_that_a_large_call_keeps_busy_is_given_time() -> None:
    latest = None

    def respond(request: BaseHTTPRequestHandler) -> bytes:
        nonlocal latest
        if request.path == "/readyz":
            return b"" if request.server is latest else answer()
        latest = request.server
        time.sleep(1)
        return SAFE

    large: Change = {**CHANGE, "meta": "x" * 3_000_000}
    with gateway(respond) as first, gateway(respond) as second:
        assert in_time(lambda: Client(f"{first},{second}").submit([large]))[0].result == "safe"


def test_a_plan_fails_like_any_question_if_no_gateway_answers() -> None:
    with pytest.raises(Unreachable):
        in_time(lambda: Client(f"127.0.0.1:{free_ports()}", timeout_s=0.1).plan([CHANGE]))


def in_a_fork(work: Callable[[], object]) -> object:
    context = multiprocessing.get_context("fork")
    receiver, sender = context.Pipe(duplex=False)
    child = context.Process(target=lambda: sender.send(work()), daemon=True)
    child.start()
    assert receiver.poll(PATIENCE_S)
    child.join()
    return receiver.recv()


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_forked_process_leaves_the_idle_connection_to_its_parent() -> None:
    def respond(request: BaseHTTPRequestHandler) -> bytes:
        request.close_connection = False
        whole = answer({"result": "safe", "meta": request.client_address[1]})
        return whole.replace(b"connection: close\r\n", b"")

    with gateway(respond) as address, Client(address) as client:

        def port() -> object:
            return client.submit([CHANGE])[0].raw["meta"]

        parents = port()
        assert in_a_fork(port) != parents
        assert port() == parents


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_forked_process_takes_no_verdict_from_its_parents_watch() -> None:
    has_forked = threading.Event()

    def respond(request: BaseHTTPRequestHandler) -> bytes:
        first, second = ({"result": "safe", "position": position} for position in (1, 2))
        is_resumed = "skip=1" in request.path
        whole = answer(second) if is_resumed else answer(first, second)
        whole = whole.replace(b"\r\n", b"\r\nhopcheck-from: 1\r\nhopcheck-log: 7\r\n", 1)
        if is_resumed:
            return whole
        cut = whole.rindex(b"{")
        request.wfile.write(whole[:cut])
        has_forked.wait()
        return whole[cut:]

    with gateway(respond) as address, Client(address) as client:
        lines = client.watch(1)
        assert next(lines).position == 1
        try:
            assert in_a_fork(lambda: next(lines).position) == 2
        finally:
            has_forked.set()
        assert [it.position for it in lines] == [2]


def test_a_call_is_sent_only_once_a_gateway_with_a_leader_has_named_the_log() -> None:
    named: list[str | None] = []

    def led(polls: Iterator[bool]) -> Callable[[BaseHTTPRequestHandler], bytes]:
        def respond(request: BaseHTTPRequestHandler) -> bytes:
            if request.command == "POST":
                named.append(request.headers["hopcheck-lineage"])
                return SAFE
            header = b"\r\nhopcheck-lineage: new\r\n" if next(polls) else b"\r\n"
            return answer().replace(b"\r\n", header, 1)

        return respond

    never = led(itertools.repeat(False))
    late = led(itertools.chain([False] * 3, itertools.repeat(True)))
    with gateway(never) as first, gateway(late) as second:
        client = Client(f"{first},{second}")
        assert in_time(lambda: client.edit([{"op": "add_vrf", "vrf": "red"}])).result == "safe"
    assert named == ["new"]
