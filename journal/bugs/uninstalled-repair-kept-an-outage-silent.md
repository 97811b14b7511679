# A repair that was never installed kept an outage silent

**Found by** the model tester `operator9` (finds 2 and 3).

**How it showed.** A repair was gated and waited for, and its sender died. If the wait came after a sweep, the page was resolved for good. If the repair came before `--after` was over, it never began.

**Cause.** Only an alert that fired already was held against the pending changes, and only once.

**Fix.** A sample that is found mended, and an alert that ends, are set aside for the next sweep (`pages/repairs.rs`). One that stands without the pending changes is kept while those are pending, and fires once they are watched.

**Test.** The last two in `crates/faults/tests/tracking/paging/uninstalled.rs`.

**Cost.** A brief fault can call for one more sweep. A sweep replays 16 such samples, and the rest wait for the next. The stored flag `is_unmodelled` on a sample that isn't listed now means that it is aside. Earlier builds find it mended, and drop it.
A page is still resolved until its repair's first wait, since a sender that never waits counts as installing at once.
