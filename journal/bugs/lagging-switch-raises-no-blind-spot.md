# A switch that lags raises no `HopcheckBlindSpot`

**Found by** the model helper `release`, which ran `lagging-switch-never-pages.py` of the tester `time` again. It is open, and 0.7.0 paged.

**How it showed.** A switch that stays 3 or 8 s behind is a blind spot in `status`, and never pages.

**Cause.** [A later fix](healthy-gnmi-switch-pages-blind.md) takes a source whose reports keep coming for one that only lags, up to 70 s.

**Why it stays.** One log has two right answers. A healthy gNMI switch with a `gnmi_delay_ms` of 4,000 is as far behind, and no report says how much its source holds back on purpose. A field for that would be a new format, and wasn't tried.

**Test.** `a_source_that_only_lags_is_no_blind_spot_until_it_stops_or_falls_far_behind` in `crates/faults/src/alerts/tests.rs` has today's rule.
