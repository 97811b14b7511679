# The manual's steps can't replace a sole log node

**Found by** the model tester `keeper`, as a lead.

**How it showed.** `log members` refused, and advised replacing one node at a time, which was what had been done.

**Cause.** The new node is then alone in its file, with an empty disk, just as in a new cluster. So it founds a log. Nothing tells it of the old one, so the steps were wrong for this case.

**Fix.** The manual and the refusal say to add the new node first, and then to remove the old one. The refusal stays.

**Test.** `upkeep::members::a_sole_log_node_is_replaced_by_adding_the_new_one_first`.

**Cost.** None is known. Nothing was measured.
