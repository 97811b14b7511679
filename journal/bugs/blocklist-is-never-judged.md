# A change with 100,000 denies got no verdict for minutes

**Found by** the model tester `stalls`.

**How it showed.** No verdict after five minutes, and `watch` stood still.

**Cause.** For each suspect, and each touch, the sifter read all of the step's filters again. No budget counted that.

**Fix.** What depends on the step alone is worked out once. That alone left 52 s in a debug build, since each suspect still scanned the list. So a long row of filters
is sorted by signature once it has been scanned often.

**Test.** `a_long_blocklist_is_judged`, in `crates/compare/tests/bulk.rs`.

**Still open.** It takes 16 s of processor time in a release build. `Gates::new` (`core/src/sweep/gates.rs`) still goes through all of the step's filters for each suspect, and no budget counts that.

**Cost.** 16 bytes a filter in such a row.
