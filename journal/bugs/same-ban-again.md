# A lifted filter's id took a later, equal rule

- **Found by** the model tester `envoy`.
- **It showed** as a resync without a deny that the router had. A ban had been gated, lifted, and gated again under another id, all within `--install-within-s`.
- **Cause.** The new agent awaited the lifting again, and took the second ban's rule for the first one's.
- **Fix.** A filter's earlier value is forgotten once the installed filters that say the same account for all such rules (`Names::forget_replaced_values`).
- **The same mistake elsewhere.** The id of a filter that was removed by hand took a later one's rule too, with no restart. It now comes last. And a restart brought back a permit that had been flushed.
- **Tests.** `a_filters_earlier_value_takes_no_rule_from_a_later_filter_at_a_restart`, and the two after it.
- **Cost.** If the lifting and the second ban are both still to be installed at a restart, the gap between them is reported as the router's own.
- **Left.** Without a restart, the same steps with idle permits put their packets in doubt once the permit acts, until the wait is over (`known_issue_idle_permits_that_were_each_installed_leave_no_doubt`).
  If the lifted permit's priority gives another order, all filters have the agent's priorities meanwhile, so a verdict can be wrong (`known_issue_nor_do_they_cost_other_filters_their_priorities`).
  The tables look just like those of a router that has only now begun the steps. No fix was tried: to prefer the later id would turn that router's `unknown` into a wrong cut.
