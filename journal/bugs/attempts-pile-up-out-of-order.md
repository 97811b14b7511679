# The test of attempts that pile up passed without its fix

**Found by** a model developer, who took the fix out.

**Cause.** The test's later attempts had all come 14 s before the wait ended, so none was ever out of order.

**Test.** `so_they_do_if_more_come_just_as_the_wait_ends` in `fleet/gate_order.rs` sends them as it ends. They are all answered 309 ticks later, and 404 without the fix. The old test stays as it was.

**Left.** In a dozen such scenes the fix saved at most a quarter of the time. So it hardly explains the failure of `OnlyTime` that it was written for.
