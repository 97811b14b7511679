# `rp_filter` stopped ARP on an unnumbered link, unseen

**Found by** the model tester `splicer` (`unnumbered-link-rp-filter-stops-arp`).

**How it showed.** A spine lost its route to a leaf's loopback, and ignored its ARP. All IPv4 over the link was lost, and the verdict was `safe`.

**Cause.** Only askers in the port's own subnets were checked. And an asker in one subnet excused a shared address in another.

**Fix.** If no address of the neighbour's port is in those subnets, the ones that it has are checked. A shared address is held against its own subnet, unless the two ends have the same there. `rp_filter` now has the premise for ARP that `arp_filter` had.

**Tests.** `a_check_of_sources_needs_a_route_back_to_an_unnumbered_neighbour` and `a_second_subnet_excuses_a_shared_address_only_if_that_is_anycast`, in `crates/feeds/tests/feeds/gateways.rs`.

**Cost.** A premise for each such link. At first it also [doubted neighbours that send no ARP](bgp-unnumbered-rp-filter-doubted.md).

**Then** we saw by reading that a port with no IPv4 address asks from another interface's, which wasn't checked. It now declares the first of `lo` or of its VRF's device, or else the first of each other interface, since no dump has the kernel's order. The tests are `a_check_of_sources_meets_arp_from_a_port_with_no_address`, and with real packets `agent::ports::a_check_of_sources_meets_arp_only_while_…`.
