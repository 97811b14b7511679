# A tunnel was followed though its far end had another MAC address

**Found by** the model tester `cables` (`tunnel-end-changes-mac`).

**How it showed.** After `ip link set vx address ...` on the far router, the sender's neighbour entry had the old address. No packet arrived, and `trace` said `delivered`, under agents and after `import`.

**Cause.** The neighbour entry was held only against the sender's own forwarding entries. A switch didn't declare its tunnels' MAC addresses.

**Fix.** Each end declares those of its VXLAN device, its bridge and the devices on top of them. A route is unmodelled if its `NOARP` or `PERMANENT` entry has none of those. That also covers a device that has left a bridge with other members.
They are further interfaces, such as `vx (at 02:00:00:00:00:01)`, since older agents refuse a field that they don't know.

**Test.** `a_tunnel_end_must_have_the_mac_address_that_its_frames_are_sent_to` in `crates/feeds/tests/feeds/tunnels.rs`. With two agents and real packets, `a_route_into_a_tunnel_is_unmodelled_while_its_end_has_another_mac_address`.

**Cost.** One more declared interface for each such address. An end that has declared none, as under an older agent, is taken to have any.

**Then** the model tester `lineman` found that N VXLAN devices on a bridge under N gateway devices declared N × N addresses, until `load` refused them (`many-vnis-declaration`, made by the fix). Now a bridge's are declared once: `a_bridges_mac_addresses_are_declared_once_for_all_its_vxlan_devices`.
A device that was down still vouched for its address (`tunnel-mac-on-device-that-is-down`). It no longer does, as a row of the first test shows.
