# Running the manual's recipe again took an installed change out of the record

**Found by** the model tester `connect9` (find 8).

**How it showed.** The recipe was run twice for a change with a `seq`. The second `wait` said `not_pending`, so it undid the change with `--not-installed`, and exited with 0. Nobody installed the inverse, which counted as installed after 30 s. A change that looped with the real route was then clear.

**Cause.** Time ended an inverse whose sender had said that it would install none. And the recipe took a retry's verdict for a new change's.

**Fix.** If the change counted as installed, such an inverse becomes overdue, until it is confirmed or the change is gated again. The recipe now leaves out `seq`, so each run is a change of its own, and it fails after an undo.

**Not chosen.** The cluster doesn't keep whether a change was confirmed or ran out, so `wait` can't tell a second run from a late one. To refuse the undo would leave a late one in the record, uninstalled.

**Test.** `but_if_it_counted_as_installed_time_does_not_end_its_inverse` in `fleet/installs/evidence.rs`.

**Cost.** A sender whose first `wait` comes over 30 s late, and whose change then fails the gate, leaves an overdue inverse. In cluster format 1 no undo says whether anything was installed, so nothing changes there, and nothing was tried: see `known_issue_in_format_1_the_inverse_of_a_clear_change_is_pending`.
