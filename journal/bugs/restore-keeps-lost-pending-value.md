# An agent's resync brought back a gated value that a restore had lost

**Found by** the model tester `connect6` (find 6).

**How it showed.** A change was gated, lost by a restore, and never installed. The agent's resync had its value all the same, with nothing pending, so a change that was safe only after it was clear, and looped.

**Cause.** The agent kept its pending values whatever became of their changes.

**Fix.** A reading that ends before a change's `seq` ends that change's values. Every resync follows a reading.

**Test.** `a_value_that_a_restore_has_lost_is_not_pending_any_more` in `agent/src/reporter/tests/pending.rs`.

**Cost.** None.

**Open.** The model tester `fixes7` (find 1) showed that the value stays if another change takes the lost `seq` before the agent reads again. No fix has been tried. A reading could bring the log's lineage, and the agent start afresh when that changes, as it does after an edit.
