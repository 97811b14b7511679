# A tunnel was taken for a cable

**Found by** the model tester `routers`.

**How it showed.** Two `tun` devices, or two bridges over VXLAN, were linked. With the underlay broken, `trace` said `delivered`.

**Cause.** Both counted as plain ports that share a subnet.

**Fix.** `tun` is a tunnel. Addresses link no interface that has a tunnel beneath it, so a next hop there is unmodelled.

**Test.** `a_tunnel_is_no_cable` in `crates/feeds/tests/feeds/ports.rs`.

**Cost.** `unknown` where the answer could be wrong.

**Still open.** A `tap` device looks the same under a VPN and under a virtual machine, and stays a port.
