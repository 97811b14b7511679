# An agent replaced a gated filter's priority with its own

- **Found by** the model tester `splicer`.
- **It showed** as an `inconsistent` change that the gate recorded. A filter that was gated at 100 was recorded again at 0, so the next, at 50, was judged above it.
- **Cause.** A confirmed filter kept the controller's id, but took the priority that the lowering gave it.
- **Fix.** It keeps the controller's priority too, if that alters no packet's fate on the router (`agent/src/filter_order.rs`).
- **Test.** `filters_keep_their_gated_priorities_while_the_switch_has_them_in_that_order`.
- **Left.** While the router has one of them in another order that matters, all have the agent's priorities, so that the cut is the router's. The next gated filter is then judged against those. That test shows it.
- **Cost.** Each report compares each gated filter with all the switch's, as naming them did already.
