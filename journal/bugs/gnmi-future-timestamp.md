# One future timestamp had the proxy read a switch at each change

**Found by** the model tester `fixes8` (find 4). [A fix](gnmi-older-than-first-reading.md) had caused it.

**How it showed.** A leaf had last changed before the switch's clock was set back. Twelve changes brought twelve whole readings.

**Cause.** Each notification was held against the first reading's latest timestamp, with no bound.

**Fix.** Once the stream has been found empty `gnmi_delay_ms` after that reading, and what it had has been applied, the bound is no later than the reading's end by the proxy's clock.
Bounding it from the start would have left a switch whose whole clock is ahead unchecked. At first it was lowered after a fixed time, but the stream isn't read during a resync, so an outdated notification could outwait that, as the model tester `fixes10` showed (find 4).
A checking reading now also waits for a pause, so that a backlog needs only one.

**Tests.** `a_timestamp_in_the_future_does_not_have_each_change_checked_by_a_reading` and `an_older_notification_is_checked_however_long_it_has_waited_to_be_read` in `crates/hopcheck/tests/cli/proxy`.

**Cost.** Such a switch is still read again for the changes of those first seconds.
