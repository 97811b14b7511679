# Removing a live rack only warned

**Found by** the model tester `pages` (find 3).

**How it showed.** `remove_edge_port` or `remove_switch` gave a `warning`.

**Cause.** Any dead end at an unlinked port was mild unless its header was still delivered.

**Fix.** What is owed, or what a verdict shows to have been delivered, is never mild.

**Test.** `so_is_one_that_an_edit_cuts_off` in `crates/faults/tests/tracking/paging/deliveries.rs`.

**Cost.** None.
