# A tunnel's end sends ARP from the tunnel's address

- **Found by** the model tester `joiner` (`vxlan-asks-from-vtep`).
- **It showed** as `delivered` for an overlay whose spine had `arp_ignore` at 2, and so never answered the leaf.
- **Cause.** Without `arp_announce`, the kernel asks for the next hop of its own packet from that packet's source. The model knew only the port's addresses.
- **Fix.** What leaves by such a port from a tunnel's address is unmodelled, unless the neighbour has a static entry, or a daemon has a route there: its session fills the entry.
- **Test.** `a_tunnels_end_asks_for_its_gateway_from_the_tunnels_address` in `crates/feeds/tests/feeds/tunnels.rs`.
- **Cost.** On such a leaf, an event of a route by such a port costs the agent a pass over all routes. A port with `arp_filter` is now declared in other words, and one in an earlier base counts as `arp_ignore` at 2.
- **Made by the first fix,** and found by the model tester `glazier`. Every route event cost that pass, on BGP leaves too, so an agent with 100,000 routes fell 89 s behind (`a_leaf_beside_a_neighbour_that_answers_only_its_subnet_is_still_lowered_route_by_route`). IPv6 next hops were doubted, though they need no ARP (`a_tunnel_by_an_ipv6_next_hop_needs_no_arp`). Both are mended.
