# A resync dropped `hopcheck-expect`

**Found by** the model tester `connect1`.

**How it showed.** An expected withdrawal came behind 1,000 writes in an outage, and paged.

**Cause.** A write that isn't reported is found by a reading, whose resync had no `expect`.

**Fix.** Such writes' items go with the next resync, once, so a refusal can't repeat. Blanket ones are dropped, since they would cover the other writes.

**Tests.** `a_write_that_only_a_resync_tells_of_keeps_its_expect` in `crates/hopcheck/tests/cli/proxy`.

**Cost.** None.
