# A withdrawn full table had no verdict for minutes

**Found by** the model tester `engine`, by reading.

**How it showed.** A router with no default route lost 900,000 routes in one change.

**Cause.** Each route was both a touch and a loss at an entry, and each touch went through all the losses.

**Fix.** The losses are indexed, and aren't looked at where only loops and inconsistencies are sought.

**Tests.** In `crates/compare/tests/bulk.rs`: `a_withdrawn_table_is_judged`.

**Cost.** None.
