# A resync that altered nothing kept `undo` from taking a rule back

- **Found by** a model tester (`steps`: `undo-blocked-by-idle-resync`). The fix of `undo-takes-back-a-later-rule` made it.
- **It showed** as change 1's route still there after `undo 2` and `undo 1`, with a note that a later change had altered it.
- **Cause.** A resync was compared with the undone change's values, not with the tables just before the resync.
- **Fix.** The later changes are replayed in order, on the undone change's keys (`model/src/inverse.rs`).
- **Test.** `undo::a_resync_counts_for_what_it_alters_in_the_tables_just_before_it`, of the command.
- **Cost.** The later operations on those keys are in memory until the undo is placed.
