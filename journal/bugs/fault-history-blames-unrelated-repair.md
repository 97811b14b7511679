# A fault's history firmly named the wrong repair

**Found by** the model tester `record` (find 4).

**How it showed.** The change that made a prefix simple enough to audit was said to have cleared a null route.

**Cause.** Only the audit after a step had to be whole.

**Fix.** A moment is sure only if the audits on both sides are.

**Test.** `the_step_that_makes_an_audit_whole_is_not_firmly_blamed_for_an_earlier_repair` in `crates/faults/tests/tracking/paging/cases.rs`.

**Cost.** None.
