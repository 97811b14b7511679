# A gated deny over one of the router's own addresses cost all gated filters their priorities

- **Found by** the model tester `envoy`.
- **It showed** as a cut with the agent's priorities, although the router had the gated order. Moving a permit under the deny then passed, and broke a reach intent.
- **Cause.** Packets for the router meet no forward chain, so the lowering puts a permit for them first. That stayed at 0, under the deny's gated priority, which looked like another order.
- **Fix.** Such filters are raised just above the gated ones that they precede (`with_inbound_raised`). The old check that no order which matters has changed covers them too.
- **Tests.** `the_filters_for_the_switchs_own_addresses_rise_above_them`, and on a real kernel `filters_keep_their_priorities_although_a_deny_covers_the_routers_own_address`.
- **Cost.** Each raised filter is compared with all the others at every report. With more than about 1,000 of them, or an unmodelled rule or another filter of the router's own in the way, all still get the agent's priorities.
