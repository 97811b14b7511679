# A long `expect` overflowed the stack

**Found by** the model tester `engine`, by reading.

**How it showed.** `check` aborted on a change that expected 12,000 ports, one item each.

**Cause.** The search for a header outside some holes cut off one range at a time, and recursed for each.

**Fix.** After 16 such cuts it cuts at the median of the holes' ends, so its depth is bounded by a header's bits. That alone left the step `too_complex`, since each of 500 classes was held against all the items. So items whose ranges go on from one another are joined first.

**Tests.** In `crates/compare/tests/bulk.rs`: `an_expect_for_each_port_covers_them_all`, `and_so_do_expects_for_ranges_that_overlap`.

**Cost.** None.
