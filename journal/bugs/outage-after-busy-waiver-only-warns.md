# An outage that outlasted a busy waiver only warned

**Found by** the model tester `pages` (find 23).

**How it showed.** A leaf's filter discarded its own rack, and 25,000 changes followed.

**Cause.** The rack was still claimed, so only a search of recent verdicts could show that it had worked.

**Fix.** It is owed from that step on. The search is deleted.

**Test.** `a_rack_that_its_own_filter_discards_is_critical_however_long_it_was_waived` in `crates/faults/tests/tracking/paging/deliveries.rs`.

**Cost.** See [what the engine says](../the-engine-says-what-was-delivered.md).
