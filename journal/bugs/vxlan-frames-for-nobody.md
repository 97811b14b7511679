# A VXLAN tunnel was followed though its frames couldn't arrive

**Found by** the model testers `routers` (a far device that has left its bridge) and `wires` (a missing neighbour or forwarding entry).

**How it showed.** `trace` said `delivered`.

**Cause.** The link layer inside a tunnel wasn't looked at.

**Fix.** A VXLAN device with no bridge, VRF or address, beside a bridge with no member or address, isn't declared as a tunnel's end, so routes to it are unmodelled. So is a route whose tunnel end has a `FAILED` neighbour entry, or one from a routing daemon whose link-layer address no forwarding entry sends to that end. `import` reads `fdb.json` for that, and the agent polls.

**Test.** `a_vxlan_device_that_has_left_its_bridge_is_in_doubt`, `a_tunnel_end_needs_a_forwarding_entry` and `a_tunnel_end_with_no_neighbour_entry_is_in_doubt_once_it_has_failed_to_answer` in `crates/feeds/tests/feeds/tunnels.rs`. `a_route_into_a_tunnel_is_unmodelled_while_its_end_has_no_forwarding_entry` in `crates/hopcheck/tests/cli/agent/ports.rs`.

**Cost.** `unknown` for a device that is routed directly, on a router that also has an idle bridge.

A device that leaves a bridge with other members shows by [its MAC address](tunnel-end-changes-mac.md).

**Still open.** A missing neighbour entry, until a packet has made the kernel ask for it.
