# A rack that was retired behind a border paged

**Found by** the new random judge (seeds 152 and 166).

**How it showed.** After an expected shut and its withdrawals, the aggregate's null route fired for it.

**Cause.** The border's idle default route claimed the rack, so it seemed to have moved to a switch that denies it.

**Fix.** Only a switch's own deny keeps a loss counting. That now includes a route that denies (K30).

**Test.** `every_unexpected_outage_pages_and_nothing_else_does` in `crates/faults/tests/tracking/paging/judge.rs`.

**Cost.** None.
