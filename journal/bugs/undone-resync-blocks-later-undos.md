# Once a gated resync was undone, the changes behind it could not be

**Found by** the model tester `clients3` (find 10), in a fix of this round.

**How it showed.** `undo` said that a report was refused or held, though none was.

**Cause.** The blind spot of an undone cure was stored as a missing report.

**Fix.** It is stored with `seq` 0, which no report has, and `undo` waits only for reports. Earlier releases read it as before.

**Test.** `the_changes_behind_an_undone_resync_can_be_undone_too` in `fleet/gate_blind.rs`.

**Cost.** None.
