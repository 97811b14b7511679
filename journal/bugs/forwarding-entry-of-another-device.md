# A tunnel's forwarding entry was looked for too loosely

- **Found by** the model tester `caller` (`fdb-entry-of-other-vni`, `fdb-unchecked-for-permanent-neighbour`, `fdb-entry-via-port`).
- **It showed** as `delivered` through a VXLAN device that lacked the entry, or whose entry named another way out.
- **Cause.** Any device's entry counted, `via` wasn't read, and a `PERMANENT` neighbour wasn't held against the entries at all.
- **Fix.** For every fixed neighbour entry, whoever has set it, the route's own device must send its frames to its address.
- **Test.** `the_forwarding_entry_must_be_the_routes_own_devices_whoever_has_set_the_neighbour` in `crates/feeds/tests/feeds/tunnels.rs`.
- **Cost.** The agent also polls the forwarding entries of a router with a static neighbour.
- **Then** the model tester `lineman` found two costs of the first fix. It asked every device about every neighbour at each poll, which took seconds on a large leaf (`many-vnis-slow-poll`). Now the entries are kept whole, and asked only about next hops (`feeds/src/forwarding.rs`). Only the tester's script times that.
  And it doubted any entry with `via`, but none for all zeros (`fdb-via-the-right-port`). Now the port is held against the route to that end (`lower/tunnel_exits.rs`), as rows of the same test show. Comparing it with the device's own port would have missed a route that moves. An agent whose router has such an entry lowers all routes at each change.
- **Then**, of several VXLAN devices on one bridge, any one's entry counted. Now `import` and the agent read the bridge's own entries too, and the device that those pick for the route's VLAN must have it (`a_forwarding_entry_is_needed_on_the_right_one_of_a_bridges_vxlan_devices`). With no such entry the bridge floods, so any device counts that isn't known to be of another VLAN. The agent keeps the bridges' entries between polls.
