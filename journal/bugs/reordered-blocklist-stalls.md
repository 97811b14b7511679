# Reordering a long ACL stalled all verdicts

**Found by** the model tester `engine`, by reading.

**How it showed.** A spine wrote 10,000 denies in reverse, below 3,000 permits. No verdict came in 90 s.

**Cause.** Two ACLs that didn't line up were compared for each pair of a deny and a permit, with a budget for each deny and none for them all.

**Fix.** They are lined up again with each run of like entries sorted, and one comparison has one budget. The same code compares ACLs at a load.

**Tests.** In `crates/compare/tests/bulk.rs`: `a_reordered_blocklist_is_judged`.

**Cost.** Past 50 million steps, the denies that are left get marks.
