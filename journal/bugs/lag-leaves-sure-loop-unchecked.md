# A lag left a loop unchecked that stood in any order

**Found by** the release check.

**How it showed.** With all sources 80 ms behind, a loop got only `unchecked` if an untimed change to the same packets fell inside the lag, even one far off its path.

**Cause.** A step that couldn't be ordered wasn't judged at all.

**Fix.** It is judged, with every step that may have come on either side of it in doubt. A witness that none of them touches is a late finding. The `unchecked` line stays, for the others.

**Tried and failed.** Doing so for the steps that a late report overtook too gave a phantom on seed 226 of `fast_nodes_mislead_nobody_in_a_stall`. A review lists stale switches only for the times of the steps that it names.

**Not mended.** A fault that turns on the order. A steady delay and fast nodes give the same reports and opposite orders, and 0.6.0 only guessed. `known_issue_with_the_time_lost_sign_offs_leave_all_proved_beside_untimed_changes_too` shows it.

**Test.** `a_lag_hides_no_loop_that_stood_whichever_came_first` in `crates/truth/tests/time/clocks.rs`.

**Cost.** One more judging of each such step.
