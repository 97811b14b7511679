# A gated filter that is lowered to another shape loses its id

- **Found by** the model tester `splicer`.
- **It showed** as an `inconsistent` change that the gate recorded. Under `rp_filter`, an `out` deny was lowered to several `in` filters. None confirmed it, so the agent logged that it never showed up, and deleted its id. The gated `delete_filter` then altered nothing.
- **Cause.** Anything that follows the routes ruled out `out` filters. But `rp_filter` acts before the lookup, and has no say in the leaving port.
- **Fix.** It no longer does (`feeds/src/lower/filters.rs`). Such a router now has fewer filters and premises.
- **Test.** `a_gated_out_filter_keeps_its_id_beside_rp_filter`.
- **Left.** The same on a router with policy routing, NAT, a tunnel or a rule for two ports, and for any rule that is lowered to several filters (`known_issue_a_filter_that_the_switch_shows_in_another_shape…`). The way round it is to delete the ids that `show` lists.
  No fix was tried for those. Giving the id to one of the pieces would have the gate judge part of the lifting. The gate could doubt a `delete_filter` of an absent id on a switch with an agent, but the contract says that it does nothing.
