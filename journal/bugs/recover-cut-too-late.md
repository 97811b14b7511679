# After a recovery, a watch kept void verdicts

**Found by** the model tester `known` (recover-cut-too-late), from a note in [restores](../restores.md).

**How it showed.** A leader was cut off with steps that it never committed, and the others gave those positions to other changes. After
`log recover` on it, a watch was told that both logs agree through its last position.

**Cause.** That position was taken for the point where the logs part.

**Fix.** After a recovery that point is the last position whose verdict is in the log, since a verdict is logged only once its step is committed. A backup has only
committed steps, so after a restore it is still the last position. Two restores in one second are told apart by that position.

**Test.** `a_recovery_does_not_vouch_for_steps_that_a_deposed_leader_never_committed`.

**Cost.** `status` may count as lost a few positions that were kept, and a watch gets their verdicts again.
