"""HTTP requests to whichever gateway works."""

import contextlib
import json
import math
import os
import socket
import ssl
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from http.client import HTTPConnection, HTTPException, HTTPResponse
from typing import TypeVar
from urllib.parse import urlsplit

from hopcheck import _standing
from hopcheck._errors import Rejected, Unreachable
from hopcheck._standing import SERVER_NAME, Holder

# How often a waiting call checks on its gateway, and how long that may take to answer.
_CHECK_S = 0.1
_PROBE_S = 0.15
_CONNECT_S = 1.0
_RETRY_S = 0.02
# A gateway is used for this long after the log was asked whether its credential stands.
_LEASE_S = 30.0
_STANDING_S = 3.0
# A large call can itself make a gateway miss its checks, and would do so to the next. It gets this
# much grace for each byte, and twice as much after each move.
_GRACE_A_BYTE_S = 1e-7
# A machine that loses power closes no connection, so TCP must ask whether an idle one still stands.
# macOS has the first option under the name of the second.
_KEEPALIVE = {"TCP_KEEPIDLE": 2, "TCP_KEEPALIVE": 2, "TCP_KEEPINTVL": 2, "TCP_KEEPCNT": 5}
# These calls stay with the log of their first try, which they name in this header.
_ALTERING = ("/v1/undo", "/v1/edits", "/v1/intents", "/v1/trust", "/v1/waivers")
_LINEAGE = "hopcheck-lineage"
# Only the token's time is up, so the call may work with a newer one.
_EXPIRED = "hopcheck-expired"
# Behind a load balancer, only a connection's own gateway can tell that it is cut off from the log.
_REDIALS = {"hopcheck-redials": "true"}
# The ways in which versions of `ssl` tell of a connection that has merely ended.
_TLS_CLOSED = (ssl.SSLEOFError, ssl.SSLZeroReturnError, ssl.SSLSyscallError)

_T = TypeVar("_T")


class Interrupted(Exception):
    """A gateway has failed in the middle of a call, which can be made again."""


@dataclass
class Log:
    """Ties calls to one log, since a restore gives `seq`s out again."""

    name: str | None = None
    # With no name, it is the log of the first try, and not whichever answers.
    is_the_first: bool = False


class _Outdone(Interrupted):
    """The call has left its gateway for a better one."""


class _Connection(HTTPConnection):
    def __init__(self, address: str, tls: ssl.SSLContext | None, timeout_s: float) -> None:
        super().__init__(address, timeout=timeout_s)
        self._tls = tls
        self.holder: Holder | None = None
        self.pid = os.getpid()

    def connect(self) -> None:
        super().connect()
        self.sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        for name, value in _KEEPALIVE.items():
            if hasattr(socket, name):
                self.sock.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), value)
        if self._tls:
            self.sock = self._tls.wrap_socket(self.sock, server_hostname=SERVER_NAME)
            self.holder = Holder.of(self.sock)
        self.sock.settimeout(None)


def _tls_context(credential: str | os.PathLike[str]) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    # The one file has the key, its certificate, and the cluster's authority.
    context.load_cert_chain(credential)
    context.load_verify_locations(credential)
    return context


def _tls_context_trusting(authority: str | os.PathLike[str] | None) -> ssl.SSLContext:
    if not authority:
        raise ValueError("a token needs the cluster's authority.crt, here or in HOPCHECK_AUTHORITY")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.load_verify_locations(authority)
    return context


def _address(text: str) -> str:
    parts = urlsplit(text if "//" in text else f"//{text}")
    if not parts.hostname or parts.port is None:
        raise ValueError(f"{text!r} is not a gateway's address; write host:port")
    return parts.netloc


class Gateways:
    def __init__(
        self,
        servers: str,
        credential: str | os.PathLike[str] | None,
        token: str | Callable[[], str] | None = None,
        authority: str | os.PathLike[str] | None = None,
    ) -> None:
        self._addresses = [_address(text.strip()) for text in servers.split(",")]
        self._tls = _tls_context(credential) if credential else None
        self._token = None if credential else token
        if self._token:
            self._tls = _tls_context_trusting(authority)
        # The file may be out of reach later.
        self._authority = b"".join(self._tls.get_ca_certs(binary_form=True)) if self._tls else b""
        self._asked_at: dict[Holder, float] = {}
        self._current = self._addresses[0]
        self._idle: dict[str, list[_Connection]] = {address: [] for address in self._addresses}

    def close(self) -> None:
        for connections in self._idle.values():
            while connections:
                connections.pop().close()

    def fetch(
        self,
        method: str,
        path: str,
        body: bytes | None,
        until: float,
        read: Callable[[Iterator[bytes]], _T],
        meant: Log | None = None,
        may_overrun: bool = False,
    ) -> _T:
        """What `read` makes of the blocks of a whole answer.

        `until` is a time by `time.monotonic`, and may be infinite. If `meant` has a name, the
        call is for that log only. Otherwise it gets the name of the log that answers. One that
        `may_overrun` goes on past `until` for as long as its gateway is ready.
        """
        grace_s = len(body or b"") * _GRACE_A_BYTE_S
        log = meant.name if meant else None
        stays = (method != "GET" and path.startswith(_ALTERING)) or (meant and meant.is_the_first)
        began, is_retry = time.monotonic(), False
        while True:
            try:
                if not log and stays:
                    log = self.followed_log(until)
                url = path
                if is_retry and path.startswith("/v1/changes?"):
                    # A change with no time counts as installed from when it was first sent.
                    url += f"&waited_us={round((time.monotonic() - began) * 1e6)}"
                with self.open(method, url, body, until, grace_s, log, may_overrun) as response:
                    if meant and not meant.name:
                        if not (name := response.getheader(_LINEAGE)):
                            raise HTTPException("the gateway has lost the log's leader")
                        answer = read(blocks_of(response))
                        meant.name = name
                        return answer
                    return read(blocks_of(response))
            except Interrupted as error:
                grace_s *= 2 if isinstance(error, _Outdone) else 1
                if time.monotonic() >= until:
                    raise Unreachable(str(error)) from error
                is_retry = True

    def followed_log(self, until: float) -> str | None:
        """A gateway with no leader names none, since it may have missed a restore."""
        address = self._current
        try:
            with self.open("GET", "/healthz", None, until) as response:
                response.read()
        except Rejected:
            # The call itself gets the better reason.
            return None
        if log := response.getheader(_LINEAGE):
            return log
        self._leave(address)
        raise Interrupted(f"{address}: the gateway can't reach a leader of the log")

    @contextlib.contextmanager
    def open(
        self,
        method: str,
        path: str,
        body: bytes | None,
        until: float,
        grace_s: float = 0,
        log: str | None = None,
        may_overrun: bool = False,
    ) -> Iterator[HTTPResponse]:
        """One attempt. It ends at `until`, or once its gateway has been outdone for `grace_s`."""
        address, done, outdone = self._current, threading.Event(), threading.Event()
        bearer = self._bearer()
        connection = self._connection(address)
        try:
            if connection.sock is None:
                connection.connect()
            if self._lease_left_s(connection.holder) < _LEASE_S / 3:
                self._renew(address, connection.holder, until)
            watch = (address, connection.sock, connection.holder, until, grace_s, done, outdone)
            threading.Thread(
                target=self._watch_over, args=(*watch, may_overrun), daemon=True
            ).start()
            # A gateway that turns a credential down may close before a long body is sent. Its
            # reason can still be read, and must be, or the call would be sent again without end.
            with contextlib.suppress(BrokenPipeError, ConnectionResetError, *_TLS_CLOSED):
                headers = _REDIALS | bearer | ({_LINEAGE: log} if log else {})
                connection.request(method, path, body, headers)
            response = connection.getresponse()
            # Headers that are cut off pass for whole ones, of an answer that is empty.
            if response.length is None and not response.chunked:
                raise HTTPException("the answer was cut off")
            if response.getheader(_EXPIRED) and self._bearer() != bearer:
                raise HTTPException("the token expired during the call")
            if response.status != 200:
                raise _failure(response)
            yield response
        except BaseException as error:
            connection.close()
            if isinstance(error, ssl.SSLError) and not isinstance(error, _TLS_CLOSED):
                raise Rejected(f"TLS with {address} failed: {error}") from error
            if not isinstance(error, OSError | HTTPException):
                raise
            self._leave(address)
            raise (_Outdone if outdone.is_set() else Interrupted)(f"{address}: {error}") from error
        finally:
            done.set()
        self._idle[address].append(connection)

    def _bearer(self) -> dict[str, str]:
        token = self._token() if callable(self._token) else self._token
        return {"Authorization": f"Bearer {token.strip()}"} if token else {}

    def _connection(self, address: str) -> _Connection:
        """Never one from before a fork, whose answers would go to whichever process reads first."""
        with contextlib.suppress(IndexError):
            while (idle := self._idle[address].pop()).pid != os.getpid():
                idle.close()
            return idle
        return _Connection(address, self._tls, _CONNECT_S)

    def _lease_left_s(self, holder: Holder | None) -> float:
        if holder is None:
            return math.inf
        return self._asked_at.get(holder, -math.inf) + _LEASE_S - time.monotonic()

    def _renew(self, address: str, holder: Holder | None, until: float) -> None:
        if holder:
            asked_at = time.monotonic()
            with contextlib.closing(_Connection(address, self._tls, _CONNECT_S)) as connection:
                connection.connect()
                connection.sock.settimeout(min(_STANDING_S, max(until - asked_at, _PROBE_S)))
                _standing.check(holder, connection.sock, self._authority)
            self._asked_at[holder] = asked_at

    def _leave(self, address: str) -> None:
        if self._current == address:
            time.sleep(_RETRY_S)
            following = self._addresses.index(address) + 1
            self._current = self._addresses[following % len(self._addresses)]

    def _watch_over(
        self,
        address: str,
        sock: socket.socket,
        holder: Holder | None,
        until: float,
        grace_s: float,
        done: threading.Event,
        outdone: threading.Event,
        may_overrun: bool,
    ) -> None:
        outdone_at = math.inf
        while not done.wait(_CHECK_S):
            better = self._better_than(address)
            outdone_at = min(outdone_at, time.monotonic()) if better else math.inf
            better = better if time.monotonic() + _CHECK_S >= outdone_at + grace_s else None
            if not better and self._lease_left_s(holder) < _LEASE_S / 3:
                with contextlib.suppress(OSError):
                    self._renew(address, holder, math.inf if may_overrun else until)
            is_late = time.monotonic() >= until and not (may_overrun and _is_ready(address))
            is_over = is_late or self._lease_left_s(holder) <= 0
            if (better or is_over) and not done.is_set():
                if better:
                    self._current = better
                    outdone.set()
                with contextlib.suppress(OSError):
                    socket.socket.shutdown(sock, socket.SHUT_RDWR)
                return

    def _better_than(self, address: str) -> str | None:
        others = [other for other in self._addresses if other != address]
        if not others or _is_ready(address):
            return None
        return next(filter(_is_ready, others), None)


def grace_after(body: bytes, last_s: float) -> float:
    """How long a gateway may be silent over a body, if it had `last_s` in the last try."""
    return max(len(body) * _GRACE_A_BYTE_S, 2 * last_s)


def blocks_of(response: HTTPResponse) -> Iterator[bytes]:
    """Blocks of whole lines as they come, without the last line's end. It raises if cut off."""
    pieces: list[bytes] = []
    while block := response.read1(1 << 16):
        whole, end, rest = block.rpartition(b"\n")
        if end:
            yield b"".join([*pieces, whole])
            pieces.clear()
        pieces.append(rest)
    if response.length or any(pieces):
        raise HTTPException("the answer was cut off")
    response.close()


def _is_ready(address: str) -> bool:
    # A gateway with TLS answers this one path without it.
    with contextlib.closing(HTTPConnection(address, timeout=_PROBE_S)) as connection:
        try:
            connection.request("GET", "/readyz?exclude=base")
            return connection.getresponse().status == 200
        except (OSError, HTTPException):
            return False


def _failure(response: HTTPResponse) -> Exception:
    text = response.read().decode(errors="replace")
    if response.getheader("content-type") == "application/json":
        text = json.loads(text).get("error", text)
    return HTTPException(text) if response.status >= 500 else Rejected(text)
