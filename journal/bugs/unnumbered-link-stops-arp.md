# `rp_filter` stopped ARP on an unnumbered link, unseen

**Found by** the model tester `splicer` (`unnumbered-link-rp-filter-stops-arp`).

**How it showed.** A spine lost its route to a leaf's loopback, and ignored its ARP. All IPv4 over the link was lost, and the verdict was `safe`.

**Cause.** Only askers in the port's own subnets were checked. And an asker in one subnet excused a shared address in another.

**Fix.** If no address of the neighbour's port is in those subnets, the ones that it has are checked. A shared address is held against its own subnet, unless the two ends have the same there. `rp_filter` now has the premise for ARP that `arp_filter` had.

**Tests.** `a_check_of_sources_needs_a_route_back_to_an_unnumbered_neighbour` and `a_second_subnet_excuses_a_shared_address_only_if_that_is_anycast`, in `crates/feeds/tests/feeds/gateways.rs`.

**Cost.** A premise for each such link. A neighbour that only has IPv6 next hops there sends no ARP, and is doubted all the same if its port has an IPv4 address that fails the check ([open](bgp-unnumbered-rp-filter-doubted.md)).

**Left.** A neighbour whose port has no IPv4 address asks from another interface's, which isn't checked. That was seen by reading. `known_issue_a_check_of_sources_meets_arp…` shows it on written dumps, with no real packet.
