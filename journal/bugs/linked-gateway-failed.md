# A gateway on a linked port was followed although it had failed

- **Found by** the model tester `steward` (`linked-gateway-failed`, `far-end-down-behind-a-switch`).
- **It showed** as `delivered` for good, once a layer-2 switch between two routers had stopped passing their frames, or the far router's port had gone down behind it.
- **Cause.** A failed entry was taken to be old if the linked neighbour had the address.
- **Fix.** It always counts. That replaces the special cases for [`arp_ignore`](arp-ignore.md) and [bridges](cable-between-bridges-pulled.md).
- **Tests.** `a_failed_entry_counts_wherever_the_gateway_is` in `crates/feeds/tests/feeds/gateways.rs`. With real packets, `agent::ports::a_gateway_on_the_linked_port_is_unmodelled_…`.
- **Cost.** Such a gateway that has come back is `unknown` until a packet is sent to it, [like any other](busy-dead-gateway.md).
- **Left.** Until the entry fails, a link whose far end is down is left out of a multipath route (`known_issue_a_far_end_that_is_down_…`). A router is lowered without its neighbours' port states. No fix was tried.
