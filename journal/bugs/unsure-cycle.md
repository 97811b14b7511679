# A late finding showed a cycle that never existed

**Found by** the random traces, in about one dense trace of 4,000.

**How it showed.** The line had `unsure_cycle`.

**Cause.** The same reports fit a truth in which the loop stood and one which lacks that cycle, so no answer is right for both.

**Fix.** The change is `unchecked`, unless some cut has a sure cycle. Its audit tells of a loop that still stands.

**Tests.** `a_passing_cycle_that_another_order_lacks_is_never_shown`, `a_truth_that_has_such_a_loop_gets_a_line_that_owns_up_to_it`, in `crates/truth/tests/time/random.rs`.

**Cost.** Such a loop has no witness if it has passed.
