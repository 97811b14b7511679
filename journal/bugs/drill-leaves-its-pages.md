# A drill's faults and `expect`s outlasted a take-over

**Found by** the model tester `operator1`.

**How it showed.** A standby site held a drill and later took over. A practice outage paged, and a practice `expect` silenced a real fault.

**Cause.** A drill's log nodes kept copies of the pages, which the next log took for those of its own lost part.

**Fix.** A drill writes no copies, and neither hands over nor removes real ones.

**Test.** `a_drill_leaves_no_copies_for_a_take_over_and_real_alerts_name_their_cluster` in `tests/cli/webhooks.rs`.

**Cost.** Files that a drill of 0.7.0 has left say nothing of themselves, so the changelog says to empty its folders.
