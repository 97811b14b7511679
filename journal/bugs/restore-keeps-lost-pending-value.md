# An agent's resync brought back a gated value that a restore had lost

**Found by** the model tester `connect6` (find 6).

**How it showed.** A change was gated, lost by a restore, and never installed. The agent's resync had its value all the same, with nothing pending, so a change that was safe only after it was clear, and looped.

**Cause.** The agent kept its pending values whatever became of their changes.

**Fix.** A reading that ends before a change's `seq` ends that change's values. Every resync follows a reading.

**Test.** `a_value_that_a_restore_has_lost_is_not_pending_any_more` in `agent/src/reporter/tests/pending.rs`.

**Cost.** None.

## If its `seq` was used again

The model tester `fixes7` (find 1) showed that the value stayed if another change took the lost `seq` before the agent read again.

**Fix.** After a reading that has or may bring pending values, the agent asks for the log's lineage. If that has changed, it reads again, gives up all pending values and resyncs. No sender can wait for those in the new log, and one that lands is reported.
Starting afresh was the other way. It would have made every recent gated value unmodelled after each restore.

**Test.** `no_value_outlasts_a_restore_although_its_seq_is_used_again`.

**Cost.** One more round trip for such a reading. A pending change that the backup has is overwritten too, and has to be gated again.

**Left,** by reading: a resync that was unanswered when the log was lost is sent again with its values, which stand until the agent's next reading. No fix was tried. `known_issue_a_resync_that_is_unanswered_at_a_restore…` is expected to fail.
