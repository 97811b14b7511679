# A gated filter that is lowered to another shape loses its id

- **Found by** the model tester `splicer`.
- **It showed** as an `inconsistent` change that the gate recorded. Under `rp_filter`, an `out` deny was lowered to several `in` filters. None confirmed it, so the agent logged that it never showed up, and deleted its id. The gated `delete_filter` then altered nothing.
- **Cause.** Anything that follows the routes ruled out `out` filters. But `rp_filter` acts before the lookup, and has no say in the leaving port.
- **Fix.** It no longer does (`feeds/src/lower/filters.rs`). Such a router now has fewer filters and premises.
- **Test.** `a_gated_out_filter_keeps_its_id_beside_rp_filter`.
- **Second fix,** for a router with policy routing, NAT or a tunnel, and any rule that is lowered to several filters. The agent finds the gated filter among the rules that the router lists, and gives its id to the first filter that comes of that rule (`agent/src/listing.rs`).
  If that is the only one, the gate judges the lifting. If not, an unmodelled rule lies hidden under it, which a change under the id uncovers. The tests are in `cli/agent/gated_filters.rs` and `reporter/gated_tests/filters.rs`. None has a tunnel.
- **Cost.** The lifting of a rule in several pieces is `unknown`, unless it also deletes the others and that unmodelled rule. The filter has the agent's priority.
- **Left.** The id is still lost if the router has no one plain rule for the filter, if its port stands for several neighbours, or if its routes alter the named piece while no agent runs. So it is at a restart while no route takes the port.
