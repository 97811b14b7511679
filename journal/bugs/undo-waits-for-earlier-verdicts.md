# `undo` waited for every earlier verdict

**Found by** the model tester `record`.

**How it showed.** Beside another switch's slow changes, an undo took 12 s although it was judged at once.

**Cause.** Undos and edits got their verdicts through a watch, which goes by the stored mark and needs one of the leader's places for watches.

**Fix.** They take the step's own verdict from the leader, as soon as that may be given out.

**Tests.** `crates/cluster/tests/fleet/undo.rs`, and the test of the limit on watches.

**Cost.** None.
