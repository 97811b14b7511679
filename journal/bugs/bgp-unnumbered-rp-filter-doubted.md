# `rp_filter` put a fabric that needs no ARP in doubt

- **Found by** the model tester `rigger`. The fix for [unnumbered-link-stops-arp](unnumbered-link-stops-arp.md) had made it.
- **It showed** as `unknown` for all IPv4 on a healthy fabric. Each port has its router's loopback address, IPv4 goes by IPv6 next hops, `rp_filter` is on, and the neighbours' loopbacks aren't routed.
- **Cause.** A link was doubted if its far end would get no answer to ARP, whether or not that end had an IPv4 next hop there.
- **Fix.** An unnumbered port declares the addresses that it asks from, which are none unless one of its routes needs ARP (`feeds/src/lower/asking.rs`). The agent now declares its interfaces from the router with its routes.
- **Tests.** `a_neighbour_that_sends_no_arp_needs_no_route_back` in `crates/feeds/tests/feeds/gateways.rs`. With agents and real packets, `agent::ports::a_check_of_sources_meets_arp_only_while_…`.
- **Cost.** An agent lowers all its routes for each event of an IPv4 route that needs ARP on an unnumbered port, as under OSPF unnumbered. The first or last such route of a port alters the declaration, and other agents then lower theirs. Not timed.
- **Left.** The doubt is the neighbour's, and comes once its agent has read the declaration. So the verdict of the first route that needs ARP is firm, and the next one is `unknown`.
