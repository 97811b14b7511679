# A mended report voided those that were held behind it

**Found by** the model tester `time3`.

**How it showed.** Report 1 had a typo and came again with its true time. A real loop in reports 2 and 3 only expired.

**Cause.** The refusal's gap ended at the last report that was released, once none was held.

**Fix.** It is settled as each change is placed. It ends at the change that pays, and begins again at the next report that is owed.

**Test.** `refused_reports_that_come_again_with_their_times_leave_no_gap` in `crates/cluster/tests/fleet/gaps.rs`.

**Cost.** None.
