# A gated filter that is lowered to another shape loses its id

- **Found by** the model tester `splicer`.
- **It showed** as an `inconsistent` change that the gate recorded. Under `rp_filter`, an `out` deny was lowered to several `in` filters. None confirmed it, so the agent logged that it never showed up, and deleted its id. The gated `delete_filter` then altered nothing.
- **Cause.** Anything that follows the routes ruled out `out` filters. But `rp_filter` acts before the lookup, and has no say in the leaving port.
- **Fix.** It no longer does (`feeds/src/lower/filters.rs`). Such a router now has fewer filters and premises.
- **Test.** `a_gated_out_filter_keeps_its_id_beside_rp_filter`.
- **Second fix,** for a router with policy routing, NAT or a tunnel. The agent finds the gated filter among the rules that the router lists, and gives its id to the first filter that comes of that rule (`agent/src/listing.rs`).
  If that is the only one, the gate judges the whole lifting. The tests are in `cli/agent/gated_filters.rs` and `reporter/gated_tests/filters.rs`. None has a real tunnel.
- **Cost.** The filter has the agent's priority.
- **Left.** Of a rule that is lowered to several filters, the gate judges only the first one's lifting (`known_issue_a_filter_that_is_in_several_pieces…`). The way round it is to delete the ids that `show` lists.
  The id is still lost if the router has no one plain rule for the filter, if its port stands for several neighbours, or at a restart if the routes by its port have changed or gone.
- **Tried and undone.** An unmodelled rule hidden just under the named piece made its lifting `unknown`. But any change of such a rule is `unknown`, hidden or not. So were the reports of unrelated routes, which move its priority,
  and the gate passed no way of lifting the filter, not even in steps.
