# `rp_filter` puts a fabric that needs no ARP in doubt (open)

- **Found by** the model tester `rigger`. The fix for [unnumbered-link-stops-arp](unnumbered-link-stops-arp.md) had made it.
- **It shows** as `unknown` for all IPv4 on a healthy fabric. Each port has its router's loopback address, IPv4 goes by IPv6 next hops, `rp_filter` is on, and the neighbours' loopbacks aren't routed. No answer is wrong.
- **Cause.** `feeds/src/lower/arp.rs` doubts a link whose far end would get no answer to ARP, whether or not that has an IPv4 next hop there.
- **No fix was tried.** A router is lowered from its own dump and its neighbours' interfaces, which don't show their next hops. The doubt would have to move to the asker's routes, or each router declare that it asks.
  Undoing the earlier fix would bring back a wrong `safe`.
- **The way round it** is to route each neighbour's loopback by its link, or to turn `rp_filter` off on those ports and for `all`.
- **Test.** `known_issue_a_neighbour_that_sends_no_arp_needs_no_route_back` in `crates/feeds/tests/feeds/gateways.rs`.
