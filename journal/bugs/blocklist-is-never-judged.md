# A change with 100,000 denies got no verdict for minutes

**Found by** the model tester `stalls`.

**How it showed.** No verdict after five minutes, and `watch` stood still.

**Cause.** For each suspect, and each touch, the sifter read all of the step's filters again. No budget counted that.

**Fix.** What depends on the step alone is worked out once. That alone left 52 s in a debug build, since each suspect still scanned the list. So a long row of filters
is sorted by signature once it has been scanned often.

**Test.** `a_long_blocklist_is_judged`, in `crates/compare/tests/bulk.rs`.

**What was left.** Each suspect's sweep still read all of the step's filters, and no budget counted that. In a release build on busy cores, 25,000 denies took 4 s and 100,000 took 52 s, three quarters of it there.
A sweep now asks the lists' own indexes, and is charged for what it reads. `no_suspect_of_a_blocklist_reads_the_whole_list` counts that, and failed with 500 reads for each suspect.
A sweep is still charged for the length of each list that it looks into, so a long list's search ends early, and the walk judges it.

**Cost.** 16 bytes a filter in such a row.
