# `undo 1` and then `undo 2` left change 1's route

- **Found by** a model tester (`steps`), as a lead.
- **It showed** as a route in the tables that only an undone change had set.
- **Cause.** The first undo rightly left the rule to change 2. The second went back to the tables just before 2.
- **Fix.** A rule goes back to the value that it would have without the undone changes. The ledger is read from the earliest one whose undo left rules alone, and again if such an undo is placed meanwhile.
- **Tests.** `undo::undos_in_any_order_leave_the_rule_of_the_last_change_that_stands`, of the command, and `undo::two_undos_that_are_read_side_by_side_take_both_changes_back`, in `cluster`.
- **Cost.** Such an undo reads more history.
- **Past the retention** the earlier change's own value came back, since the one before it is gone. Such an undo is now refused
  (`an_undo_is_refused_if_it_replaced_an_undone_change_that_is_no_longer_retained`, in `cluster`). Keeping the values in the first undo's `meta` would alter a documented format, and may not fit.
