import json
import math
import os
import secrets
import time
from collections.abc import Iterable, Iterator, Mapping
from typing import Any, Self
from urllib.parse import urlencode

from hopcheck._changes import Change
from hopcheck._errors import Incomplete, Unreachable
from hopcheck._gateways import Gateways, Interrupted
from hopcheck._verdicts import Cut, Json, Notice, Trace, Verdict, Violation

# The gateway's own answer to a deadline says more than ours, so it is given time to come.
_DEADLINE_GRACE_S = 0.25


def _path(name: str, **query: object) -> str:
    given = {key: value for key, value in query.items() if value is not None}
    spelled = {key: json.dumps(it) if isinstance(it, bool) else it for key, it in given.items()}
    return f"/v1/{name}?{urlencode(spelled)}"


def _body(lines: Iterable[Mapping[str, Any]]) -> bytes:
    return "".join(json.dumps(line) + "\n" for line in lines).encode()


def _attempt() -> int:
    """Tells the cluster that a call sent again is the same one."""
    return secrets.randbelow(2**63) + 1


class Client:
    """A connection to a cluster. Several threads may share it.

    `servers` is one or more `host:port`, with commas between, and `credential` a file made by
    `hopcheck certs`. They default to `HOPCHECK_SERVER` and `HOPCHECK_CREDENTIAL`. A call that only
    reads raises `Unreachable` after `timeout_s`.
    """

    def __init__(
        self,
        servers: str | None = None,
        *,
        credential: str | os.PathLike[str] | None = None,
        timeout_s: float = 60,
    ) -> None:
        servers = servers or os.environ.get("HOPCHECK_SERVER")
        if not servers:
            raise ValueError("name the cluster's gateways, here or in HOPCHECK_SERVER")
        self._gateways = Gateways(servers, credential or os.environ.get("HOPCHECK_CREDENTIAL"))
        self._timeout_s = timeout_s

    def close(self) -> None:
        self._gateways.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def submit(
        self,
        changes: Iterable[Change],
        *,
        if_safe: bool = False,
        dry_run: bool = False,
        atomic: bool = False,
        deadline_ms: int | None = None,
    ) -> list[Verdict]:
        """Records changes, and returns a verdict for each, in the same order.

        With `if_safe`, a change is recorded only if it passes. With `dry_run`, none is. With
        either, `atomic` makes them one step. Without a deadline, this waits through any outage.
        """
        changes = list(changes)
        flags = {"if_safe": if_safe, "dry_run": dry_run, "atomic": atomic}
        path = _path("changes", **flags, deadline_ms=deadline_ms, attempt=_attempt())
        wait_s = math.inf if deadline_ms is None else deadline_ms / 1000 + _DEADLINE_GRACE_S
        try:
            lines = self._lines("POST", path, _body(changes), wait_s)
        except Unreachable:
            lines = [_overdue(change) for change in changes]
        return [Verdict.from_json(line) for line in lines]

    def edit(
        self, edits: Iterable[Mapping[str, Any]], *, if_safe: bool = False, dry_run: bool = False
    ) -> Verdict:
        """Edits the network, as one step. An edit is like `{"op": "add_link", "link": [...]}`."""
        path = _path("edits", if_safe=if_safe, dry_run=dry_run, attempt=_attempt())
        return Verdict.from_json(
            self._lines("POST", path, _body([{"edits": list(edits)}]), math.inf)[0]
        )

    def inverse(self, switch: str, seq: int) -> Change:
        """The change that takes a recorded one back, as after a failed install. Submit it."""
        change: Change = self._get("inverse", switch=switch, seq=seq)[0]["change"]
        return change

    def cut(self, position: int | None = None) -> Cut:
        """Each switch's highest `seq` at a position, or at the latest."""
        raw = self._get("cut", position=position)[0]
        return Cut(raw["position"], raw["seqs"])

    def next_seq(self, switch: str) -> int:
        """The `seq` for a switch's next change. It fetches a whole cut, so count on from it."""
        return self.cut().seqs[switch] + 1

    def audit(self, *, allow_unmodelled: bool = False) -> list[Violation]:
        """A witness for each standing fault. Its `raw["cause"]` names the root cause.

        It takes no account of unmodelled rules. If there are any, it raises `Incomplete` instead of
        returning an empty list, unless they are allowed. It always raises that if some destinations
        are too complex to audit.
        """
        lines = self._get("audit")
        faults = [Violation.from_json(line) for line in lines if "incomplete" not in line]
        gaps: Json = {key: value for line in lines[len(faults) :] for key, value in line.items()}
        if "too_complex" in gaps or (gaps and not faults and not allow_unmodelled):
            raise Incomplete(gaps.get("unmodelled_switches", 0), gaps.get("too_complex", []))
        return faults

    def faults(self, *, quick: bool = False) -> list[Json]:
        """The open faults, the widest first, each with its id and the change that opened it.

        `quick` answers from what is tracked, without an audit. Last lines with `incomplete` say
        that there may be more, and why: `too_complex` or `unmodelled_switches`.
        """
        return self._get("faults", quick=quick)

    def trace(
        self,
        switch: str,
        dst: str,
        *,
        port: str | None = None,
        position: int | None = None,
        **header: str | int,
    ) -> Trace:
        """The paths of one packet. `header` takes src, vrf, proto, sport, dport and dscp."""
        query = {"switch": switch, "dst": dst, "port": port, "position": position, **header}
        return Trace.from_json(self._get("trace", **query)[0])

    def intents(self) -> list[Json]:
        return self._get("intents")

    def set_intents(self, intents: Iterable[Mapping[str, Any]]) -> list[Json]:
        """Replaces the intents, and returns a witness for each that is already broken."""
        return self._lines("PUT", _path("intents", attempt=_attempt()), _body(intents), math.inf)

    def status(self) -> Json:
        return self._get("status")[0]

    def network(self) -> Json:
        return self._get("network")[0]

    def watch(
        self, start: int | None = None, until: int | None = None
    ) -> Iterator[Verdict | Notice]:
        """Final verdicts and notices in position order, each once, through any outage.

        Both bounds are inclusive. `start=0` is all that is retained, and the default is whatever
        comes after the iteration has begun.
        """
        skip = 0
        while True:
            path = _path("watch", **{"from": start}, until=until, skip=skip)
            try:
                with self._gateways.open("GET", path, None, math.inf) as response:
                    start = int(response.headers["hopcheck-from"])
                    rest = b""
                    while block := response.read1():
                        *lines, rest = (rest + block).split(b"\n")
                        for raw in map(json.loads, lines):
                            skip = skip + 1 if raw["position"] == start else 1
                            start = raw["position"]
                            yield (Verdict if "result" in raw else Notice).from_json(raw)
                    return
            except Interrupted:
                continue

    def _get(self, name: str, **query: object) -> list[Json]:
        return self._lines("GET", _path(name, **query), None, self._timeout_s)

    def _lines(self, method: str, path: str, body: bytes | None, wait_s: float) -> list[Json]:
        answer = self._gateways.fetch(method, path, body, time.monotonic() + wait_s)
        return [json.loads(line) for line in answer.splitlines()]


def _overdue(change: Mapping[str, Any]) -> Json:
    known = {key: change[key] for key in ("switch", "seq", "meta") if key in change}
    return {**known, "result": "unknown", "reason": "deadline", "violations": []}
