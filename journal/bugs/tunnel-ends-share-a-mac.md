# Two tunnel ends with one MAC address were `delivered`

**Found by** the model tester `splicer`.

**How it showed.** Two EVPN leaves had one router MAC. Real packets were lost.

**Cause.** A VXLAN device drops a frame from its own address, and the sender's was never compared.

**Fix.** The route is unmodelled if the sender's address is the far device's, or that of its neighbour entry.

**Test.** `two_tunnel_ends_must_not_have_one_mac_address` in `crates/feeds/tests/feeds/tunnels.rs`.

**Cost.** None for ends with their own addresses.

The tester also showed that [a VXLAN device's `ttl` was ignored](vxlan-ttl-ignored.md).
