# `arp_filter` was taken for a test of subnets

**Found by** the model tester `cables` (`arp-filter-route-back`).

**How it showed.** A gateway with `arp_filter=1` routed to its neighbour by another port. No packet arrived, and `trace` said `delivered` until the neighbour's entry had failed.

**Cause.** The kernel looks up the route back to the asker, and a longer route wins over the link's subnet.

**Fix.** The gateway looks up each linked neighbour's addresses in the port's VRF. If the route doesn't leave by that port alone, IPv4 over the link is unmodelled.

**Test.** `a_gateway_with_arp_filter_needs_a_route_back_by_the_same_port` in `crates/feeds/tests/feeds/gateways.rs`.

It was later [widened](next-hops-that-cannot-be-found.md) to all checks of an asker's address.

**Cost.** `unknown` even while the neighbour's entry is still good.

The route back is looked up by the `ip rule`s, as for the router's own packet from the address that was asked for (`arp_filter_finds_the_route_back_by_a_rule_for_some_sources`). One such rule was held against real packets, outside the suite.

**Still open.** Hosts on edge ports, which no dump lists.
