# A brief loop paged while verdicts waited

**Found by** the model tester `pages` (find 15).

**How it showed.** Its repair was acknowledged at once, but the verifier was paused.

**Cause.** A sample was aged by the clock, and examined at the last verdict.

**Fix.** It must also stand at the log's last position.

**Test.** `a_loop_whose_repair_is_logged_does_not_page_while_verdicts_wait` in `crates/faults/tests/tracking/paging/sight.rs`.

**Cost.** One more read of the samples' rules while verdicts are outstanding.
