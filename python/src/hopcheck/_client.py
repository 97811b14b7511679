import contextlib
import itertools
import json
import math
import os
import random
import secrets
import threading
import time
import warnings
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from functools import partial
from typing import Any, Literal, Self
from urllib.parse import parse_qs, urlencode

from hopcheck._changes import Change, Expect, Op
from hopcheck._clock import Clock
from hopcheck._errors import Error, Incomplete, NoPlan, Rejected, Unreachable
from hopcheck._gateways import Gateways, Interrupted, Log, blocks_of, grace_after
from hopcheck._logs import Logs
from hopcheck._verdicts import Clearance, Cut, Found, Json, Notice, Trace, Verdict, Violation

# The gateway's own answer to a deadline says more than ours, so it is given time to come.
_DEADLINE_GRACE_S = 0.25
_PAGE = 500
# A request is sent again whole, so it is kept short.
_GATED_LINES = 10_000
# An install has 30 s from each wait.
_RENEW_S = 5
_DEPLOY_TRIES = 8
_RETRY_S = 0.02

At = int | datetime | str
"""A position or a time. A naive `datetime` is local time, and text is as the command takes it."""


def _spell(value: object) -> object:
    if isinstance(value, datetime):
        return value.astimezone(UTC).isoformat()
    return json.dumps(value) if isinstance(value, bool) else value


def _path(name: str, **query: object) -> str:
    spelled = {key: _spell(value) for key, value in query.items() if value is not None}
    return f"/v1/{name}?{urlencode(spelled)}"


def _body(lines: Iterable[Mapping[str, Any]]) -> bytes:
    return "".join(json.dumps(line) + "\n" for line in lines).encode()


def _integer(digits: str) -> int | Decimal:
    try:
        return int(digits)
    except ValueError:
        # A `meta` may have more digits than Python will convert.
        return Decimal(digits)


def _objects(blocks: Iterable[bytes]) -> Iterator[Json]:
    """A block is parsed as one list, which is quicker and lets its lines share their keys."""
    for block in blocks:
        text = b"[%b]" % block.replace(b"\n", b",")
        try:
            objects = json.loads(text)
        except ValueError:
            objects = json.loads(text, parse_int=_integer)
        yield from objects


def _verdicts(blocks: Iterable[bytes], atomic: bool) -> list[Verdict]:
    """The lines of an atomic step share its witnesses, which may be large."""
    verdicts: list[Verdict] = []
    for raw in _objects(blocks):
        if not (atomic and verdicts):
            verdicts.append(Verdict.from_json(raw))
            continue
        first = verdicts[0]
        shared = {key: first.raw[key] for key in ("violations", "suspected") if key in first.raw}
        own = Verdict.from_json(raw | dict.fromkeys(shared, ()))
        verdicts.append(
            replace(own, violations=first.violations, suspected=first.suspected, raw=raw | shared)
        )
    return verdicts


def _seconds(duration: timedelta) -> int:
    return math.ceil(duration.total_seconds())


def _attempt() -> int:
    """Tells the cluster that a call sent again is the same one."""
    return secrets.randbelow(2**63) + 1


class Client:
    """A connection to a cluster. Several threads may share it, and so may forked processes.

    `servers` is one or more `host:port`, with commas between, and `credential` a file made by
    `hopcheck certs`. They default to `HOPCHECK_SERVER` and `HOPCHECK_CREDENTIAL`. A call that only
    reads raises `Unreachable` after `timeout_s`.

    With sign-on, a `token` and the cluster's `authority` certificate can stand for a credential.
    They default to `HOPCHECK_TOKEN` and `HOPCHECK_AUTHORITY`. A token that is a function is asked
    at each request, so that it can renew itself.
    """

    def __init__(
        self,
        servers: str | None = None,
        *,
        credential: str | os.PathLike[str] | None = None,
        token: str | Callable[[], str] | None = None,
        authority: str | os.PathLike[str] | None = None,
        timeout_s: float = 60,
    ) -> None:
        servers = servers or os.environ.get("HOPCHECK_SERVER")
        if not servers:
            raise ValueError("name the cluster's gateways, here or in HOPCHECK_SERVER")
        self._gateways = Gateways(
            servers,
            credential or (None if token else os.environ.get("HOPCHECK_CREDENTIAL")),
            token or os.environ.get("HOPCHECK_TOKEN"),
            authority or os.environ.get("HOPCHECK_AUTHORITY"),
        )
        self._timeout_s = timeout_s
        self._logs = Logs()
        self._clock = Clock(self._read_clock)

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
        will_confirm: bool = False,
        deadline_ms: int | None = None,
        key: str | None = None,
    ) -> list[Verdict]:
        """Records changes, and returns a verdict for each, in the same order.

        With `if_safe`, a change is recorded only if it passes. With `dry_run`, none is.
        `atomic` makes them one step. Without a deadline, this waits through any outage.

        Set `will_confirm` if you `wait` for the changes, and then `confirm` or `undo` each. None
        then counts as installed because its time is over, even if you stop before the wait.

        A gated change may leave out its `seq`, and its verdict then has the one that it got. This
        call records it once, whatever fails. To make the call again, as after a deadline or a
        crash, give both the same `key`, and the same changes in the same order. Each then gets
        its first verdict, or is refused if a later change has undone it.
        """
        flags = {"if_safe": if_safe, "dry_run": dry_run, "atomic": atomic}
        flags["will_confirm"] = will_confirm
        verdicts: list[Verdict] = []
        changes = list(changes)
        if not if_safe or len(changes) <= _GATED_LINES:
            return self._submit(changes, flags, deadline_ms, key)
        with _repeating(lambda: self._withhold(verdicts)):
            return self._submit(changes, flags, deadline_ms, key, verdicts=verdicts)

    def report(
        self, changes: Iterable[Change], *, atomic: bool = False, release_ms: int = 50
    ) -> Iterator[Verdict]:
        """Records changes that are installed, and lets no slow verdict hold up the others.

        It yields an answer for each, in the same order. One that is recorded and has no verdict
        after `release_ms` is `owed`. A verdict that `settles` each of those follows, through any
        outage. They are settled even if the iteration stops. After a restore it raises `Rejected`.
        """
        changes = list(changes)
        query = {"atomic": atomic, "release_ms": release_ms, "sending": _attempt()}
        body, grace_s, log, began = _body(changes), 0.0, None, time.monotonic()
        # How often each is owed, by position, switch and `seq`.
        owed: Counter[tuple[object, ...]] | None = None
        while owed is None or owed.total():
            try:
                log = log or self._gateways.followed_log(math.inf)
                grace_s = grace_after(body, grace_s)
                path = _path("changes", **query, waited_us=round((time.monotonic() - began) * 1e6))
                with self._gateways.open("POST", path, body, math.inf, grace_s, log) as response:
                    lines = map(Verdict.from_json, _objects(blocks_of(response)))
                    if owed is None:
                        first = list(itertools.islice(lines, len(changes)))
                        owed = Counter((it.position, it.switch, it.seq) for it in first if it.owed)
                        yield from first
                    # After a failure, a first answer of the next call may settle one.
                    for it in lines:
                        if not it.owed and owed[it.position, it.switch, it.seq] > 0:
                            owed[it.position, it.switch, it.seq] -= 1
                            yield Verdict.from_json(it.raw | {"settles": True})
            except Interrupted:
                continue
            if owed.total():
                raise Error("the gateway's answer ended with verdicts still owed")

    def _withhold(self, verdicts: list[Verdict]) -> None:
        """The caller can't wait for a change before it has its verdict, so that mustn't run out."""
        for offset in range(0, len(verdicts), _GATED_LINES):
            some = verdicts[offset : offset + _GATED_LINES]
            body = _body({"switch": it.switch, "seq": it.seq} for it in some if it.recorded)
            self._lines("POST", _path("wait", withheld=True), body, _RENEW_S)

    def _submit(
        self,
        changes: list[Change],
        flags: Mapping[str, bool],
        deadline_ms: int | None = None,
        key: str | None = None,
        log: Log | None = None,
        verdicts: list[Verdict] | None = None,
    ) -> list[Verdict]:
        if key == "":
            raise ValueError("a key can't be empty; give text that is unique to this submission")
        is_gated, atomic = flags["if_safe"] and not flags.get("dry_run"), flags.get("atomic", False)
        once = {"key": key} if key else {"attempt": _attempt()}
        wait_s = math.inf if deadline_ms is None else deadline_ms / 1000 + _DEADLINE_GRACE_S
        until = time.monotonic() + wait_s
        # A line with a `seq`, an `after` or a `step` may need a later one, which must go with it.
        is_sliced = (
            is_gated
            and not atomic
            and not any(it.get("seq") or it.get("after") or "step" in it for it in changes)
        )
        # Each step has the whole deadline, which the gateway keeps.
        has_steps = not atomic and any("step" in it for it in changes[:1])
        # It would end a restored log's blind spot, though later changes may have been lost.
        has_resync = any(it.get("resync") and it.get("time_us") is None for it in changes)
        size = _GATED_LINES if is_sliced else max(len(changes), 1)
        verdicts = [] if verdicts is None else verdicts
        reason = "deadline"
        try:
            for offset in range(0, max(len(changes), 1), size):
                query = {**flags, **once, "sending": _attempt(), "offset": offset or None}
                path = _path("changes", deadline_ms=deadline_ms, **query)
                body = _body(changes[offset : offset + size])
                own = log or (Log(is_the_first=has_resync) if is_gated or has_resync else None)
                verdicts += self._gateways.fetch(
                    "POST", path, body, until, lambda it: _verdicts(it, atomic), own, has_steps
                )
                if own:
                    self._logs.note((it for it in verdicts[offset:] if it.recorded), own)
                # Later changes mustn't overtake one that is still open.
                if reasons := {it.reason for it in verdicts[offset:] if not it.final}:
                    reason = "deadline" if "deadline" in reasons else "held"
                    raise Unreachable("a change is still open")
        except Unreachable:
            verdicts += [Verdict.from_json(_open(it, reason)) for it in changes[len(verdicts) :]]
        if len(verdicts) != len(changes):
            raise Error(f"the gateway gave {len(verdicts)} verdicts for {len(changes)} changes")
        return verdicts

    def deploy(self, change: Change, install: Callable[[Verdict], object]) -> Verdict:
        """Gates a change that has no `seq`, calls `install` once it is clear, and confirms it.

        It is installed if the verdict has `passed`. If a change that the verdict counts on fails
        first, it is gated again. If `install` raises, the switch must be as it was, and the change
        is undone.
        """
        if change.get("seq"):
            raise ValueError("leave out `seq`, since the change may have to be gated again")
        for tries in range(_DEPLOY_TRIES):
            log = Log()
            [verdict] = self._submit([change], {"if_safe": True, "will_confirm": True}, log=log)
            if not verdict.recorded or verdict.seq is None:
                return verdict
            switch, seq = change["switch"], verdict.seq
            try:
                if clearance := self._tell("wait", switch, seq, log):
                    # A change that has replaced it in the record waits for this install.
                    verdict = _not_undone(verdict)
                    with _repeating(partial(self._tell, "wait", switch, seq, log, _RENEW_S)):
                        install(verdict)
            except BaseException:
                self._take_back(switch, seq, log)
                raise
            if clearance.state in ("clear", "confirmed"):
                self._tell("confirm", switch, seq, log)
                return _not_undone(verdict)
            # The switch may have it from elsewhere, so nothing confirms its inverse.
            self._take_back(switch, seq, log)
            # Others that were told the same may have yet to undo theirs.
            time.sleep(random.uniform(1, 2) * _RETRY_S * 2**tries)
        raise Error(f"the change was never clear to install: {clearance.detail or clearance.state}")

    def wait(self, switch: str, seq: int) -> Clearance:
        """Waits until every earlier change that could alter a gated one's verdict is installed.

        Then confirm or undo it within 30 s. Each further wait gives another 30 s.
        """
        return self._tell("wait", switch, seq, self._logs.of(switch, seq))

    def confirm(self, switch: str, seq: int) -> None:
        """Says that a gated change is installed."""
        self._tell("confirm", switch, seq, self._logs.of(switch, seq))

    def undo(
        self, switch: str, seq: int, *, not_installed: bool = False, will_confirm: bool = False
    ) -> Verdict:
        """Records the inverse of a change, under the switch's next `seq`.

        If the change may have been installed, the inverse is pending. Its own sender can say that
        it was `not_installed`. Otherwise `will_confirm` holds for the inverse if it did for the
        change.
        """
        log = self._logs.of(switch, seq)
        return self._undo(switch, seq, log, not_installed=not_installed, will_confirm=will_confirm)

    def _undo(self, switch: str, seq: int, log: Log | None, **flags: bool) -> Verdict:
        path = _path("undo", switch=switch, seq=seq, attempt=_attempt(), **flags)
        inverse = Verdict.from_json(self._lines("POST", path, b"", math.inf, log)[0])
        if log and inverse.result != "refused":
            self._logs.note([inverse], log)
        return inverse

    def _take_back(self, switch: str, seq: int, log: Log) -> None:
        if (inverse := self._undo(switch, seq, log, not_installed=True)).result == "refused":
            raise Error(f"{switch} seq {seq} isn't installed, nor undone: {inverse.reason}")

    def _tell(
        self, name: str, switch: str, seq: int, log: Log | None, wait_s: float = math.inf
    ) -> Clearance:
        body = _body([{"switch": switch, "seq": seq}])
        [raw] = self._lines("POST", _path(name), body, wait_s, log)
        if raw["install"] == "refused":
            raise Rejected(raw["detail"])
        return Clearance(raw["install"], raw.get("detail"))

    def edit(
        self, edits: Iterable[Mapping[str, Any]], *, if_safe: bool = False, dry_run: bool = False
    ) -> Verdict:
        """Edits the network, as one step. An edit is like `{"op": "add_link", "link": [...]}`."""
        path = _path("edits", if_safe=if_safe, dry_run=dry_run, attempt=_attempt())
        return Verdict.from_json(
            self._lines("POST", path, _body([{"edits": list(edits)}]), math.inf)[0]
        )

    def plan(self, changes: Iterable[Change], *, effort: int | None = None) -> list[list[Change]]:
        """Orders changes into rounds so that every step is safe, or raises `NoPlan`.

        Install a round in any order, and finish it before the next. The changes come back with
        `seq` and `after` to that effect. Nothing is recorded.
        """
        lines = self._lines("POST", _path("plan", effort=effort), _body(changes), self._timeout_s)
        if lines[0]["plan"] != "found":
            raise NoPlan(lines)
        ordered = iter(lines[0]["changes"])
        return [[next(ordered) for _ in numbers] for numbers in lines[0]["rounds"]]

    def now_us(self) -> int:
        """The cluster's time, for a change's `time_us`. This machine's clock has no part in it."""
        return self._clock.now_us()

    def progress(self, seqs: Mapping[str, int], time_us: int | None = None) -> None:
        """Says that each of these switches had installed nothing past its `seq` by `time_us`.

        That makes them sources: timed changes wait for their next reports, so send one every 10 to
        20 ms until `sign_off`. A source that falls silent is stale, and a blind spot.

        If the changes' times come from `now_us`, leave `time_us` out. It is then this call's time.
        """
        is_measured = time_us is None
        time_us = self.now_us() if time_us is None else time_us
        self._report(seqs, time_us=time_us, is_measured=is_measured)

    def sign_off(self, seqs: Mapping[str, int]) -> None:
        """Ends these sources, each after its last `seq`."""
        is_measured = self._clock.is_in_use
        time_us = self.now_us() if is_measured else time.time_ns() // 1000
        self._report(seqs, time_us=time_us, sign_off=True, is_measured=is_measured)

    def _report(self, seqs: Mapping[str, int], **fields: int) -> None:
        reports = ({"switch": switch, "seq": seq, **fields} for switch, seq in seqs.items())
        self._lines("POST", _path("progress"), _body(reports), self._timeout_s)

    def _read_clock(self) -> Json:
        return self._lines("GET", _path("clock"), None, self._timeout_s)[0]

    def history(
        self,
        *,
        switch: str | None = None,
        prefix: str | None = None,
        exact: bool = False,
        results: Iterable[Literal["safe", "unsafe", "unknown"]] = (),
        sender: str | None = None,
        start: At | None = None,
        until: At | None = None,
        turned_down: bool = False,
    ) -> Iterator[Found]:
        """The changes that meet every condition, the latest first, fetched as they are needed.

        `prefix` picks those with an operation whose prefix overlaps it, or with `exact`, is it.
        It warns if `start` is older than the retained history, or if verdicts are owed that may
        have one of the `results`.
        """
        query = {"switch": switch, "prefix": prefix, "exact": exact, "result": ",".join(results)}
        query |= {"sender": sender, "turned_down": turned_down}
        bounds = {"from": start, "until": until}
        cursor: str | None = ""
        while cursor is not None:
            lines = self._get("history", **query, **bounds, limit=_PAGE, cursor=cursor)
            yield from (Found.from_json(line) for line in lines if "result" in line)
            last = lines[-1] if lines else {}
            if start and "retained_from" in last:
                oldest = last["retained_from"]
                warnings.warn(f"the history starts at position {oldest}", stacklevel=2)
            if "owed" in last:
                warnings.warn("verdicts are owed, and may have that result", stacklevel=2)
            cursor = last.get("next")

    def show(
        self,
        switch: str,
        *,
        position: At | None = None,
        dst: str | None = None,
        vrf: str | None = None,
    ) -> list[Op]:
        """The operations that make a switch's tables. `dst` leaves out routes that miss it."""
        lines = self._get("tables", switch=switch, position=position, dst=dst, vrf=vrf)
        return [op for line in lines for op in line["ops"]]

    def waive(self, expect: Expect, *, reason: str, duration: timedelta) -> Json:
        """Expects these findings of every change for a while, and returns the waiver."""
        return self._grant(expect=expect, reason=reason, seconds=_seconds(duration))

    def maintenance(self, *switches: str, duration: timedelta, reason: str = "maintenance") -> Json:
        """Opens a window in which no alert begins for these switches, and returns its waiver."""
        return self._grant(switches=switches, reason=reason, seconds=_seconds(duration))

    def _grant(self, **grant: object) -> Json:
        path = _path("waivers", attempt=_attempt())
        return self._lines("POST", path, _body([grant]), math.inf)[0]

    def waivers(self, *, expected: bool = False) -> list[Json]:
        """With `expected`, the faults that their own changes expected instead."""
        return self._get("waivers", expected=expected)

    def withdraw_waiver(self, waiver_id: str) -> Json:
        return self._lines("DELETE", _path("waivers", id=waiver_id), None, math.inf)[0]

    def retire(self, *switches: str, reason: str) -> None:
        """Takes the tables of silent switches as reported, until they report again."""
        self._trust(switches, reason=reason, retire=True)

    def vouch(self, *switches: str, reason: str, duration: timedelta) -> None:
        """Likewise, but only for a while."""
        self._trust(switches, reason=reason, seconds=_seconds(duration))

    def agentless(self, *switches: str, reason: str) -> None:
        """Says that they need no agent, in a cluster where other switches have one."""
        self._trust(switches, reason=reason, agentless=True)

    def unvouch(self, *switches: str) -> None:
        """Ends a `vouch` or an `agentless` now."""
        self._trust(switches, withdraw=True)

    def _trust(self, switches: Iterable[str], **term: object) -> None:
        path = _path("trust", attempt=_attempt())
        self._lines("POST", path, _body([{"switches": switches, **term}]), math.inf)

    def inverse(self, switch: str, seq: int) -> Change:
        """The change that takes a recorded one back, as after a failed install. Submit it."""
        change: Change = self._get("inverse", switch=switch, seq=seq)[0]["change"]
        return change

    def cut(self, position: At | None = None) -> Cut:
        """Each switch's highest `seq` at a position, or at the latest."""
        raw = self._get("cut", position=position)[0]
        return Cut(raw["position"], raw["seqs"])

    def next_seq(self, switch: str) -> int:
        """The `seq` for a switch's next change. It fetches a whole cut, so count on from it."""
        return self.cut().seqs[switch] + 1

    def audit(self, *, allow_unmodelled: bool = False) -> list[Violation]:
        """A witness for each standing fault. Its `raw["cause"]` names the root cause.

        It takes no account of unmodelled rules. If there are any, it raises `Incomplete` instead of
        returning an empty list, unless they are allowed. So it does, allowed or not, if the tables
        of some switches aren't known. It always raises that if some destinations are too complex.
        """
        lines = self._get("audit")
        faults = [Violation.from_json(line) for line in lines if "incomplete" not in line]
        gaps: Json = {key: value for line in lines[len(faults) :] for key, value in line.items()}
        blind = [it["switch"] for it in gaps.get("blind_spots", [])]
        if "too_complex" in gaps or (not faults and (blind or (gaps and not allow_unmodelled))):
            raise Incomplete(gaps.get("unmodelled_switches", 0), gaps.get("too_complex", []), blind)
        return faults

    def faults(self, *, quick: bool = False) -> list[Json]:
        """The open faults, the widest first, each with its id and the change that opened it.

        Those with `beyond_audit` come last: an audit leaves out a prefix that is lost everywhere.
        `quick` answers from what is tracked, without an audit. Last lines with `incomplete` say
        that there may be more, and why: `unaudited`, `too_complex`, `blind_spots`,
        `verdicts_owed` or `unmodelled_switches`.
        """
        return self._get("faults", quick=quick)

    def trace(
        self,
        switch: str,
        dst: str,
        *,
        port: str | None = None,
        position: At | None = None,
        **header: str | int,
    ) -> Trace:
        """The paths of one packet. `header` takes src, vrf, proto, sport, dport and dscp."""
        query = {"switch": switch, "dst": dst, "port": port, "position": position, **header}
        return Trace.from_json(self._get("trace", **query)[0])

    def intents(self) -> list[Json]:
        return self._get("intents")

    def set_intents(
        self, intents: Iterable[Mapping[str, Any]], *, allow_empty: bool = False
    ) -> list[Json]:
        """Replaces the intents, and returns a witness for each that is already broken.

        An empty set is rejected, unless `allow_empty` asks to remove them all.
        """
        path = _path("intents", attempt=_attempt(), allow_empty=allow_empty)
        return self._lines("PUT", path, _body(intents), math.inf)

    def status(self) -> Json:
        return self._get("status")[0]

    def network(self) -> Json:
        return self._get("network")[0]

    def watch(self, start: At | None = None, until: At | None = None) -> Iterator[Verdict | Notice]:
        """Verdicts and notices in position order, each once, through any outage.

        A change that has no verdict after a second is `owed`, and a later notice `settles` it.

        Both bounds are inclusive. `start=0` is all that is retained, and the default is whatever
        comes after the iteration has begun. After a restore comes a notice that is `restored`, and
        then the new verdicts from after its `position`.
        """
        skip, log = 0, None
        while True:
            pid = os.getpid()
            path = _path("watch", **{"from": start}, until=until, skip=skip, log=log)
            try:
                with self._gateways.open("GET", path, None, math.inf) as response:
                    start = int(response.headers["hopcheck-from"])
                    if first := parse_qs(response.headers.get("hopcheck-resume", "")):
                        start, skip = int(first["from"][0]), int(first["skip"][0])
                    log = response.headers["hopcheck-log"]
                    for raw in _objects(blocks_of(response)):
                        if "restored" in raw:
                            resume = raw["restored"]["resume"]
                            start, skip, log = resume["from"], resume["skip"], resume["log"]
                        else:
                            place = raw.get("stands_at", raw["position"])
                            start, skip = place, skip + 1 if place == start else 1
                        is_verdict = "result" in raw and "settles" not in raw
                        yield (Verdict if is_verdict else Notice).from_json(raw)
                        if os.getpid() != pid:
                            raise Interrupted("the connection is the parent process's")
                    return
            except Interrupted:
                continue

    def _get(self, name: str, **query: object) -> list[Json]:
        return self._lines("GET", _path(name, **query), None, self._timeout_s)

    def _lines(
        self, method: str, path: str, body: bytes | None, wait_s: float, log: Log | None = None
    ) -> list[Json]:
        until = time.monotonic() + wait_s
        return self._gateways.fetch(method, path, body, until, lambda it: list(_objects(it)), log)


@contextlib.contextmanager
def _repeating(renewal: Callable[[], object]) -> Iterator[None]:
    def renew() -> None:
        while not done.wait(_RENEW_S):
            with contextlib.suppress(Error):
                renewal()

    done = threading.Event()
    threading.Thread(target=renew, daemon=True).start()
    try:
        yield
    finally:
        done.set()


def _not_undone(verdict: Verdict) -> Verdict:
    if not verdict.undone:
        return verdict
    return Verdict.from_json(
        {key: it for key, it in verdict.raw.items() if key not in ("undone", "detail")}
    )


def _open(change: Mapping[str, Any], reason: str) -> Json:
    known = {key: change[key] for key in ("switch", "seq", "meta") if key in change}
    return {**known, "result": "unknown", "reason": reason, "violations": []}
