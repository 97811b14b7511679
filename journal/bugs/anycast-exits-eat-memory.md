# Anycast addresses behind differing ACLs took gigabytes to load

**Found by** the model tester `engine`, by reading.

**How it showed.** 7,000 rules on 200 leaves took 2 GiB.

**Cause.** A class had a mark for each entry that differs, at each exit.

**Fix.** Past 8,192 marks, each exit has one on the hull of those entries.

**Tests.** In `crates/compare/tests/bulk.rs`: `anycast_exits_are_not_marked_once_for_each_entry_that_differs`.

**Cost.** A change at one of those exits has all of them compared again.
