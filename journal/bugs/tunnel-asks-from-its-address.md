# A tunnel's end sends ARP from the tunnel's address

- **Found by** the model tester `joiner` (`vxlan-asks-from-vtep`).
- **It showed** as `delivered` for an overlay whose spine had `arp_ignore` at 2, and so never answered the leaf.
- **Cause.** Without `arp_announce`, the kernel asks for the next hop of its own packet from that packet's source. The model knew only the port's addresses.
- **Fix.** What leaves by such a port from a tunnel's address is unmodelled, unless the neighbour has a static entry, or a daemon has a route there: its session fills the entry.
- **Test.** `a_tunnels_end_asks_for_its_gateway_from_the_tunnels_address` in `crates/feeds/tests/feeds/tunnels.rs`.
- **Cost.** On such a leaf, each route event costs the agent a pass over all routes. A port with `arp_filter` is now declared in other words, and one in an earlier base counts as `arp_ignore` at 2.
