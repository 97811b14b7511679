# One future timestamp had the proxy read a switch at each change

**Found by** the model tester `fixes8` (find 4). [A fix](gnmi-older-than-first-reading.md) had caused it.

**How it showed.** A leaf had last changed before the switch's clock was set back. Twelve changes brought twelve whole readings.

**Cause.** Each notification was held against the first reading's latest timestamp, with no bound.

**Fix.** Twice `gnmi_delay_ms` after that reading, the notifications that it can have overtaken have been applied. From then on the bound is no later than the reading's end by the proxy's clock.
Bounding it from the start would have left a switch whose whole clock is ahead unchecked.

**Test.** `a_timestamp_in_the_future_does_not_have_each_change_checked_by_a_reading` in `crates/hopcheck/tests/cli/proxy`.

**Cost.** Such a switch is still read again for the changes of those first seconds.
