"""Makes one raw call of a gateway, by each interface, as a caller of any sort."""

import contextlib
import json
import socket
import ssl
import time
from http.client import HTTPSConnection
from pathlib import Path

import grpc  # type: ignore[import-untyped]
from conftest import PATIENCE_S

PREFACE = b"\x01hopcheck 1"
STATUSES = {"OK": 200, "UNAUTHENTICATED": 401, "PERMISSION_DENIED": 403}

# A protobuf message, by its fields' numbers.
Message = dict[int, object]
# An HTTP status, or the like for gRPC, and all the text that came.
Reply = tuple[int, str]


def varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def encode(message: Message) -> bytes:
    def field(number: int, value: object) -> bytes:
        if isinstance(value, list):
            return b"".join(field(number, it) for it in value)
        if isinstance(value, int):
            return varint(number << 3) + varint(value)
        body = encode(value) if isinstance(value, dict) else str(value).encode()
        return varint(number << 3 | 2) + varint(len(body)) + body

    return b"".join(field(*it) for it in message.items())


class Caller:
    def __init__(self, address: str, authority: Path, token: str, credential: Path | None) -> None:
        self.address, self.token = address, token
        self._tls = ssl.create_default_context(cafile=authority)
        if credential:
            self._tls.load_cert_chain(credential)
        self._connection = HTTPSConnection(address, context=self._tls, timeout=PATIENCE_S)
        self._used_at = time.monotonic()
        pem = credential.read_bytes() if credential else None
        tls = grpc.ssl_channel_credentials(authority.read_bytes(), pem, pem)
        self._channel = grpc.secure_channel(address, tls, [("grpc.enable_http_proxy", 0)])

    def close(self) -> None:
        self._connection.close()
        self._channel.close()

    def http(self, method: str, path: str, body: str | None = None, cookie: bool = False) -> Reply:
        """With `cookie`, as the console calls."""
        shown = {"Authorization": f"Bearer {self.token}"}
        if cookie:
            origin = f"https://{self.address}"
            shown = {"Cookie": f"__Host-hopcheck-token0={self.token}", "Origin": origin}
        # A gateway closes a connection that is long idle, or whose last body it hasn't read.
        if time.monotonic() - self._used_at > 5:
            self._connection.close()
        self._connection.request(method, path, body, shown if self.token else {})
        response = self._connection.getresponse()
        text, self._used_at = response.read().decode(), time.monotonic()
        if body and response.status != 200:
            self._connection.close()
        return response.status, text

    def get(self, path: str) -> object:
        status, text = self.http("GET", path)
        assert status == 200, text
        return [json.loads(it) for it in text.splitlines()]

    def grpc(self, method: str, request: Message) -> Reply:
        shown = [("authorization", f"Bearer {self.token}")] if self.token else []
        call = self._channel.stream_stream(f"/hopcheck.v1.Hopcheck/{method}")
        responses = call(iter([encode(request)]), timeout=PATIENCE_S, metadata=shown)
        try:
            # Only a pulse has no end.
            raw = next(responses) if method == "Pulse" else b"".join(responses)
        except grpc.RpcError as error:
            return STATUSES.get(error.code().name, 400), error.details()
        responses.cancel()
        return 200, raw.decode(errors="replace")

    def bare(self, request: Message) -> Reply:
        """A gateway gives no reason here. It closes before its preface, or its last frame."""
        host, port = self.address.split(":")
        plain = socket.create_connection((host, int(port)), PATIENCE_S)
        body, raw = encode(request), b""
        with (
            self._tls.wrap_socket(plain, server_hostname=host) as link,
            contextlib.suppress(ConnectionError, ssl.SSLEOFError),
        ):
            link.sendall(PREFACE + len(body).to_bytes(4, "big") + body + bytes(4))
            while more := link.recv(1 << 16):
                raw += more
        status = 401 if not raw else 200 if raw.endswith(bytes(4)) else 403
        return status, raw.decode(errors="replace")
