# An expected dead end at a leaf paged

**Found by** the model tester `pages` (find 18).

**How it showed.** Routes to a new rack were put in before its leaf had it, each with an `expect`.

**Cause.** The leaf had no route before either, so the cause didn't seem new, though no audit listed it.

**Fix.** For a header that is neither delivered nor owed, a cause is new once an audit lists it.

**Test.** `so_is_an_expected_dead_end_at_an_entry` in `crates/faults/tests/tracking/paging/expects.rs`.

**Cost.** None.
