# A tunnel's forwarding entry was looked for too loosely

- **Found by** the model tester `caller` (`fdb-entry-of-other-vni`, `fdb-unchecked-for-permanent-neighbour`, `fdb-entry-via-port`).
- **It showed** as `delivered` through a VXLAN device that lacked the entry, or whose entry named another way out.
- **Cause.** Any device's entry counted, `via` wasn't read, and a `PERMANENT` neighbour wasn't held against the entries at all.
- **Fix.** Every fixed neighbour entry, whoever has set it, lists the devices that send its frames to its address. The route's own must be among them.
- **Test.** `the_forwarding_entry_must_be_the_routes_own_devices_whoever_has_set_the_neighbour` in `crates/feeds/tests/feeds/tunnels.rs`.
- **Cost.** The agent also polls the forwarding entries of a router with a static neighbour.
- **Left.** Of several VXLAN devices on one bridge, any one's entry counts, since neither the bridge's own entries nor its VLANs are read. An expected failure beside that test shows it.
