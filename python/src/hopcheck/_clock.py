"""The cluster's time, carried on by this machine's monotonic clock."""

import time
import warnings
from collections.abc import Callable, Mapping
from typing import Any, NamedTuple

_SAMPLES = 8
# A quartz clock drifts by up to half a millisecond in this time.
_MEASURE_EVERY_US = 10_000_000
_TOO_VAGUE = "round trips take too long to tell the time to within the cluster's clock_error_us"


class _Measurement(NamedTuple):
    error_us: int
    offset_us: int
    at_us: int
    allowed_error_us: int


def _steady_us() -> int:
    return time.monotonic_ns() // 1000


class Clock:
    def __init__(self, read: Callable[[], Mapping[str, Any]]) -> None:
        self._read = read
        self._last: _Measurement | None = None
        self._latest_us = 0

    @property
    def is_in_use(self) -> bool:
        return self._last is not None

    def now_us(self) -> int:
        last = self._last
        if last is None or _steady_us() > last.at_us + _MEASURE_EVERY_US:
            last = self._last = min(self._measure() for _ in range(_SAMPLES))
            if last.error_us > last.allowed_error_us:
                warnings.warn(_TOO_VAGUE, stacklevel=3)
        now_us = _steady_us() + last.offset_us
        # A new measurement's noise must not look like a clock that steps back.
        if not now_us < self._latest_us <= now_us + 2 * last.error_us:
            self._latest_us = now_us
        return self._latest_us

    def _measure(self) -> _Measurement:
        sent_us = _steady_us()
        told = self._read()
        way_us = (_steady_us() - sent_us + 1) // 2
        at_us = sent_us + way_us
        error_us = way_us + told["error_us"]
        return _Measurement(error_us, told["unix_us"] - at_us, at_us, told["allowed_error_us"])
