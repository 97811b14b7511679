# The gate left out the ACL of a second blind switch

- **Found by** a model tester (`sentry`: `two-blind-acl-ignored`). An earlier fix had made it.
- **It showed** as an inconsistency that the gate recorded. A blind switch's last known path ended at a blind neighbour's ACL, and a third switch began to deliver the prefix.
- **Cause.** A sender's own `in` filter ends all its paths alike, so it is left out. Those of every blind switch were.
- **Fix.** Only the sender's own are.
- **Test.** `but_the_acl_of_a_second_blind_switch_ends_just_one_of_its_paths`.
- **Cost.** Two more passes over the graph for each blind switch with a filter in it. They count against the budget.
