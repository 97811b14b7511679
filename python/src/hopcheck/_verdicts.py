"""What the cluster answers. Each `raw` is the JSON object, which has any field not named here."""

from dataclasses import dataclass, field
from datetime import datetime
from typing import Any, Literal, Self

from hopcheck._changes import Kind, Op

Json = dict[str, Any]


@dataclass(frozen=True, slots=True)
class Hop:
    switch: str
    seq: int
    arrival: str | None
    out: str | None
    rule: str | None

    @classmethod
    def from_json(cls, raw: Json) -> Self:
        return cls(raw["switch"], raw["seq"], raw["in"], raw["out"], raw["rule"])


@dataclass(frozen=True, slots=True)
class Path:
    end: str
    hops: tuple[Hop, ...]

    @classmethod
    def from_json(cls, raw: Json) -> Self:
        return cls(raw["end"], tuple(map(Hop.from_json, raw["hops"])))

    def __str__(self) -> str:
        return f"{' > '.join(hop.switch for hop in self.hops)} ({self.end})"


@dataclass(frozen=True, slots=True)
class Violation:
    """A witness: one header, and the paths that show what happens to it."""

    kind: Kind
    header: Json
    paths: tuple[Path, ...]
    raw: Json = field(repr=False)

    @classmethod
    def from_json(cls, raw: Json) -> Self:
        return cls(raw["kind"], raw["header"], tuple(map(Path.from_json, raw["paths"])), raw)

    def __str__(self) -> str:
        return f"{self.kind} to {self.header['dst']}: {'; '.join(map(str, self.paths))}"


def _witnesses(raw: Json, key: str) -> tuple[Violation, ...]:
    return tuple(map(Violation.from_json, listed)) if (listed := raw.get(key)) else ()


@dataclass(frozen=True, slots=True)
class Verdict:
    switch: str | None
    seq: int | None
    position: int | None
    result: Literal["safe", "unsafe", "unknown", "refused"]
    reason: str | None
    violations: tuple[Violation, ...]
    suspected: tuple[Violation, ...]
    expected: bool
    recorded: bool | None
    """Set in the final answer to a gated change or a dry run."""
    meta: Any
    raw: Json = field(repr=False)

    @classmethod
    def from_json(cls, raw: Json) -> Self:
        result, expected = raw["result"], raw.get("expected", False)
        # The report came too late for the past to be judged again, so a pass proves too little.
        in_doubt = raw.get("unchecked", False) and (result == "safe" or expected)
        return cls(
            switch=raw.get("switch"),
            seq=raw.get("seq"),
            position=raw.get("position"),
            result="unknown" if in_doubt else result,
            reason="unchecked" if in_doubt else raw.get("reason"),
            violations=_witnesses(raw, "violations"),
            suspected=_witnesses(raw, "suspected"),
            expected=expected and not in_doubt,
            recorded=raw.get("recorded"),
            meta=raw.get("meta"),
            raw=raw,
        )

    @property
    def passed(self) -> bool:
        """Safe, or unsafe only in the ways that the change said it would be, and not undone."""
        return (self.result == "safe" or self.expected) and not self.undone

    @property
    def undone(self) -> bool:
        """It repeats a gated change that has since been undone or replaced. Don't install it."""
        return bool(self.raw.get("undone", False))

    @property
    def final(self) -> bool:
        """False for `deadline`, `held` and `owed`: send the change again for its final verdict."""
        return not (self.result == "unknown" and self.reason in ("deadline", "held", "owed"))

    @property
    def owed(self) -> bool:
        """The change is recorded, and a later verdict `settles` it."""
        return self.result == "unknown" and self.reason == "owed"

    @property
    def settles(self) -> bool:
        """It is of an earlier change that was `owed`, and is not its switch's latest verdict."""
        return bool(self.raw.get("settles", False))

    def __bool__(self) -> bool:
        """The same as `passed`, so that `if verdict:` can't wave an unsafe change through."""
        return self.passed

    def __str__(self) -> str:
        reason = f" ({self.reason})" if self.reason else ""
        heading = f"{self.switch} seq {self.seq}: {self.result}{reason}"
        return "\n  ".join([heading, *map(str, self.violations)])


@dataclass(frozen=True, slots=True)
class Clearance:
    """How a wait has ended. It is true only if the change is to be installed now."""

    state: Literal["clear", "confirmed", "gate_again", "not_pending"]
    detail: str | None

    def __bool__(self) -> bool:
        return self.state == "clear"


@dataclass(frozen=True, slots=True)
class Found:
    """A change in the history. Those stored by 0.4.0 or before have no time and no sender."""

    time: datetime | None
    sender: str | None
    verdict: Verdict
    ops: tuple[Op, ...]
    left_out: int
    """How many operations, edits and witnesses there was no room for."""
    late_violations: tuple[Violation, ...] = ()
    """The witnesses of its late findings. Those are whole in `verdict.raw["late_findings"]`."""

    @classmethod
    def from_json(cls, raw: Json) -> Self:
        time = datetime.fromisoformat(raw["time"]) if raw["time"] else None
        verdict = Verdict.from_json(raw)
        late = (it for of in raw.get("late_findings", ()) for it in _witnesses(of, "violations"))
        ops, left_out = tuple(raw["ops"]), raw.get("left_out", 0)
        return cls(time, raw["sender"], verdict, ops, left_out, tuple(late))


@dataclass(frozen=True, slots=True)
class Notice:
    """In a watch: a late finding, a withdrawn suspicion, a settled verdict or news of a restore."""

    late: bool
    position: int
    """Where it stands in the watch."""
    switch: str
    seq: int
    violations: tuple[Violation, ...]
    raw: Json = field(repr=False)

    @classmethod
    def from_json(cls, raw: Json) -> Self:
        position, witnesses = raw.get("stands_at") or raw["position"], _witnesses(raw, "violations")
        switch, seq = raw["switch"] or "", raw["seq"] or 0
        return cls(raw.get("late", False), position, switch, seq, witnesses, raw)

    @property
    def settles(self) -> Verdict | None:
        """The verdict of an earlier change, which the watch gave as `owed`."""
        return Verdict.from_json(self.raw) if self.raw.get("settles") else None

    @property
    def restored(self) -> bool:
        """The log was replaced. Whatever the watch gave for positions after this one is void."""
        return "restored" in self.raw


@dataclass(frozen=True, slots=True)
class Cut:
    position: int
    seqs: dict[str, int]


@dataclass(frozen=True, slots=True)
class Trace:
    position: int
    paths: tuple[Path, ...]
    complete: bool
    """False if there were too many paths to list."""
    unmodelled: tuple[str, ...] = ()
    """Rules on the way that hopcheck can't express. With any, the real paths may differ."""
    blind_spots: tuple[str, ...] = ()
    """Switches on the way whose tables aren't known. Likewise."""
    too_complex: bool = False
    """Nested tunnels had too many ends to follow, so some ways of ending may be missing."""

    @classmethod
    def from_json(cls, raw: Json) -> Self:
        paths = tuple(map(Path.from_json, raw["paths"]))
        unmodelled, blind = tuple(raw.get("unmodelled", ())), tuple(raw.get("blind_spots", ()))
        too_complex = raw.get("too_complex", False)
        return cls(raw["position"], paths, raw["complete"], unmodelled, blind, too_complex)
