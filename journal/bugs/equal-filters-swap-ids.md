# Equal gated filters took each other's rules

- **Found by** the model tester `envoy`'s random run of gated filters.
- **It showed** as a cut in which all filters had lost their priorities, so that gated changes were judged in a wrong order. Or both bans left the cut when one was lifted.
- **Cause.** Ids took rules in the order of their names, and a lifted one took any rule that was equal to its old one.
- **Fix.** If the router has a rule for each, they go by their priorities. An earlier value is forgotten once confirmed filters account for all its rules (`agent/src/names/equal_filters.rs`).
- **Tried.** The first fix of [same-ban-again](same-ban-again.md), 4f0e5179, didn't count the rules. A restart then reported a rule whose lifting was awaited as the router's own.
- **Tests.** `equal_filters_take_their_rules_in_the_order_of_their_priorities`, `a_ban_stays_when_an_equal_one_is_lifted`.
- **Cost.** Each report compares each gated filter with the other gated ones, as well as with the router's.
- **Left.** Until it is installed, a filter whose id sorts first takes an equal one's rule (`known_issue_nor_does_one_whose_id_sorts_first`).
  An idle filter that is removed by hand stays while an equal rule is listed, or until `--install-within-s` is over (`known_issue_an_idle_permit_goes_with_its_rule_…`). No fix was tried for these.
