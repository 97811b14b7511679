# A renewed waiver retired a loss that had never paged

**Found by** the model tester `pages` (find 10).

**How it showed.** Another VRF had an alert for the same addresses.

**Cause.** Any page for overlapping addresses let a waiver retire all in its match.

**Fix.** It retires only in the VRFs that had paged, and a prefix that is listed less its longer routes counts only for its witness.

**Test.** `a_waiver_retires_nothing_for_another_vrfs_page` in `crates/faults/tests/tracking/paging/deliveries.rs`.

**Cost.** None.
