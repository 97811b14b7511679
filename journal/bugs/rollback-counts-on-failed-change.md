# A rollback was clear after the change that made it safe had failed

**Found by** the model tester `record6` (find 5).

**How it showed.** Two installed changes were undone while a third was pending, whose install then failed. The first inverse was clear, and made a loop. Every verdict was `safe`.

**Cause.** An inverse went ahead whatever failed. The failed change's undo was judged with both inverses, so no cut had just the first.

**Fix.** The inverse of a change that counted as installed is denied like a gated change, since the switch can stay as it is. Its own inverse takes back a pending change, and that kind still goes ahead, so every chain of setbacks ends.
The same now holds where a gated change takes the place of an inverse that another counted on.

**Tried first.** Denying every inverse [had controllers set each other back for ever](inverse-counts-as-installed-at-once.md). An `unchecked` line alone left the wrong `clear`.

**This fix caused a bug,** which the model tester `fixes10` found (find 2). A denial reaches only a sender that waits, so an inverse that was installed without a wait had lost its `unchecked` line.
Now only one that is being held back for a waiter has none. The line can't wait for the confirmation, since a reported inverse gets none. So a sender that waits later gets a needless one.

**Left.** The inverse of a pending change mostly brings back the state from before that was clear. But if the undo of an installed change has left it a rule, it alters the switch. To deny it would have its sender bring back a value that the switch never had.
So it goes ahead, with an `unchecked` line if a later pending change overlaps it. To judge it would take a cut which lacks some earlier changes, and only rewinds have those. That wasn't tried. `known_issue_but_it_is_clear` is expected to fail.

**Tests.** `the_inverse_of_an_installed_change_is_not_clear_if_one_that_it_counted_on_fails` and the next two in `fleet/installs/evidence.rs`. The random test beside them now holds such inverses to their cuts, with and without `--not-installed`.

**Cost.** A sender has to handle `gate_again` for an inverse. Each page of `gate.install-facts` has a third part, and the log has `gate.unchecked-inverses`. Earlier releases pass over both.
