"""Learns from the log that a gateway's credential isn't revoked.

The client can reach only the gateway, which may lie. So it has the gateway carry the start of a
second TLS 1.3 handshake, with the log's leader. Its hello names the credential as an application
protocol, which the leader picks only if the credential stands.
"""

import socket
import ssl
from typing import Any, NamedTuple

# Every node's certificate has this name, whatever its address.
SERVER_NAME = "hopcheck"
_FIRST_BYTE_OF_TLS = b"\x16"
_MOST_BYTES = 64 << 10


class Unproven(OSError):
    """Another gateway may do better, and so may this one later."""


class Holder(NamedTuple):
    """What a certificate says."""

    name: str
    access: str
    not_before_s: int

    @classmethod
    def of(cls, peer: ssl.SSLSocket | ssl.SSLObject) -> "Holder":
        certificate: Any = peer.getpeercert()
        subject = dict(field for fields in certificate["subject"] for field in fields)
        name, access = subject.get("commonName", ""), subject.get("organizationalUnitName", "")
        return cls(name, access, int(ssl.cert_time_to_seconds(certificate["notBefore"])))


def check(gateway: Holder, sock: socket.socket, authority: bytes) -> None:
    """Asks about `gateway` on a new connection, which is then used up."""
    # A log node's credential could speak for itself.
    if gateway.access != '{"node":"gateway"}':
        raise Unproven(f"`{gateway.name}` answered, which is no gateway")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    # One that the leader has, so that it needn't ask for another hello.
    context.set_ecdh_curve("prime256v1")
    context.load_verify_locations(cadata=authority)
    question = f"stands {gateway.not_before_s} {gateway.name}"
    context.set_alpn_protocols([question])
    heard, said = ssl.MemoryBIO(), ssl.MemoryBIO()
    session = context.wrap_bio(heard, said, server_hostname=SERVER_NAME)
    _shake_hands(session)
    sock.sendall(said.read())
    with sock.makefile("rb") as reader:
        length = int.from_bytes(reader.read(4))
        # Any other answer, such as an older gateway's, shows nothing.
        answer = reader.read(length) if length <= _MOST_BYTES else b""
    if answer and not answer.startswith(_FIRST_BYTE_OF_TLS):
        raise Unproven(answer.splitlines()[0].decode(errors="replace"))
    heard.write(answer)
    if not (
        _shake_hands(session)
        and session.selected_alpn_protocol() == question
        and Holder.of(session).access == '{"node":"log"}'
    ):
        raise Unproven("it can't show that its credential isn't revoked")


def _shake_hands(session: ssl.SSLObject) -> bool:
    try:
        session.do_handshake()
    except ssl.SSLError:
        return False
    return True
