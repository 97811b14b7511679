# A forwarding entry's own VNI or UDP port was passed over

**Found by** the model tester `cables` (`fdb-entry-other-vni`, `fdb-entry-other-port`).

**How it showed.** After `bridge fdb replace ... vni 200`, or `port 8472`, no packet arrived, and `trace` said `delivered`.

**Cause.** `import` and the agent kept only an entry's MAC address and tunnel end.

**Fix.** Both read its VNI and port, which the kernel lists only if they aren't the device's. Routes to that end are then unmodelled.

**Test.** `a_forwarding_entry_with_its_own_vni_or_port_is_in_doubt` in `crates/feeds/tests/feeds/tunnels.rs`.

**Cost.** Entries aren't told apart by device, so such an entry also puts another device's routes to the same MAC address and end in doubt.

**Still open.** Forwarding entries are looked at only for neighbour entries in the state `NOARP`, as a routing daemon's are. An entry's `via` isn't read.
