# A tunnel is followed though its far end has another MAC address

**Open. Found by** the model tester `cables` (`tunnel-end-changes-mac`).

**How it shows.** After `ip link set vx address ...` on the far router, the sender's neighbour entry has the old address. No packet arrives, and `trace` says `delivered`, under agents and after `import`.

**Cause.** The neighbour entry is held only against the sender's own forwarding entries. A switch doesn't declare its tunnels' MAC addresses, so the sender has nothing else to hold it against.

**Fix.** None was tried, for lack of time. Each end must declare the MAC address of the device that routes its frames, and the sender must keep its `NOARP` entries' addresses. The link-local address, which serves for [ports](../../docs/import.md), can't stand in, since the kernel needn't make it anew when the MAC address changes.

**Test.** `a_tunnel_end_with_another_mac_address_is_in_doubt` in `crates/feeds/tests/feeds/open_bugs.rs`, which is expected to fail.
