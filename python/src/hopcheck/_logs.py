"""Remembers which log gave each gated change its `seq`."""

from collections import OrderedDict
from collections.abc import Iterable

from hopcheck._gateways import Log
from hopcheck._verdicts import Verdict

_MOST_CHANGES = 100_000


class Logs:
    def __init__(self) -> None:
        self._by_change: OrderedDict[tuple[str | None, int | None], Log] = OrderedDict()

    def note(self, verdicts: Iterable[Verdict], log: Log) -> None:
        self._by_change.update(((it.switch, it.seq), log) for it in verdicts)
        while len(self._by_change) > _MOST_CHANGES:
            self._by_change.popitem(last=False)

    def of(self, switch: str, seq: int) -> Log | None:
        return self._by_change.get((switch, seq))
