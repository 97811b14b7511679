# A group kept a next hop that the router had dropped

- **Found by** the model tester `rigger`. 4a7a9289, the fix of [group-change-passes-after-link-loss](group-change-passes-after-link-loss.md), made it.
- **It showed** as a cut with a next hop that the router lacked. A gated repair of the port brought that back in the cut, whereas Linux deletes a next-hop object with its link.
- **Cause.** A route went by its group if they differed only in ports that were down, and the group stayed as it was gated.
- **Fix.** A route goes by its group only with exactly its ports. The group itself loses a port that is down once none of its routes has that, and gets it back with them (`Names::follow_links`).
- **Not chosen.** A premise that the port is down would have made every gated repair of it `unknown`.
- **Tests.** In `reporter/gated_tests/links.rs`, and `a_group_loses_the_next_hop_that_the_router_deletes_with_its_link`.
- **Cost.** The agent reports a `set_group`. A route that drops the next hop while another of its group keeps it is recorded by its ports meanwhile, so a gated change of the group doesn't move it.
- **It made** [undrain-group-rewritten](undrain-group-rewritten.md) and [group-after-restart](group-after-restart.md).
