# A rollback stayed `safe` after the change that made it safe had failed

**Found by** the model tester `record6` (find 5).

**How it showed.** Two installed changes were undone while a third was pending, whose install then failed. The first inverse was clear, and made a loop. Every verdict was `safe`.

**Cause.** An inverse goes ahead whatever fails. The failed change's undo was judged with both inverses, so no cut had just the first.

**Fix.** Such an inverse gets an `unchecked` line, if a later pending change overlaps it. With none, the undo's verdict is about its very state. The line waits for the inverse's verdict, and outlasts the leader.

**Not done.** The state isn't judged, so the line doesn't say whether there is a fault. That would take a cut which lacks some earlier changes, and only rewinds have those. Denying the inverse was [tried before](inverse-counts-as-installed-at-once.md), and had controllers set each other back for ever.

**Test.** `a_rollback_that_counted_on_a_failed_change_is_unchecked_if_no_cut_has_its_state` in `fleet/installs/evidence.rs`.

**Cost.** A new value in the log, `gate.unchecked-inverses`, which earlier releases pass over. `watch` exits with 3 for such a line, even where the state was harmless.
