# A fence outlasted its deny, and paged at once when it fell

**Found by** the model tester `pages7` (finds 5 and 6), in a fix of the same day.

**How it showed.** A rack that was lost behind a deny stayed silent if the ACL ended in a deny-all. Otherwise it paged without waiting for `--after`.

**Cause.** Any covering deny kept the fence up, whatever outranked it. And the debt had the age of the withdrawal.

**Fix.** A deny counts only where no earlier filter lets packets pass, and one for some egress ports only if it lies within the lost route. The debt's age counts from the sweep that lowers its fence.

**Test.** `no_other_deny_stands_in_for_a_fence_that_is_lifted` and the test after it in `crates/faults/tests/tracking/paging/firewalls.rs`.

**Cost.** A rack that a wider egress deny fences pages when its route goes, as in 0.7.0.
