# A healthy gNMI switch paged as a blind spot

**Found by** the model tester `proxy` (find 7).

**How it showed.** With default settings each one raised `HopcheckBlindSpot`.

**Cause.** The alert counted how long a switch had been stale, and one that lags always is.

**Fix.** That count starts again whenever its progress moves on, unless it is over 70 s behind.

**Test.** `a_source_that_only_lags_is_no_blind_spot_until_it_stops_or_falls_far_behind` in `crates/faults/src/alerts/tests.rs`.

**Cost.** A source with a steady lag of under 70 s shows only in `status`.
