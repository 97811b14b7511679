# A rack that was drained under a waiver was forgotten in an upgrade

**Found by** a model developer of the third session, by reading.

**How it showed.** Under 0.7.0 a filter discarded a rack's packets while a waiver stood. After the upgrade the rack was withdrawn everywhere, and never paged.

**Cause.** 0.7.0 owed a claim when it ended, and this release when its delivery does. This one fell between the two.

**Fix.** The first sweep after one of 0.7.0 gives each undelivered claim under such a filter a paused debt. That is due if the claim ends with no `expect`, as it was in 0.7.0.

**Not mended.** A withdrawal between the last sweep of 0.7.0 and the first of this release.

**Test.** `so_is_one_that_was_waived_then` in `crates/faults/tests/tracking/paging/drains.rs`.

**Cost.** Such a claim that had never worked pages when it is withdrawn, as in 0.7.0.
