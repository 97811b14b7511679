# `rp_filter` on a VXLAN device was ignored

**Found by** the model tester `wires`.

**How it showed.** The route back to a tenant left the tunnel, the kernel dropped all of that tenant's packets, and the verdict was `safe`.

**Cause.** Only ports were checked, and no filter of the model sees what comes out of a tunnel.

**Fix.** The host subnets of the other tunnel ends are held against the check. One that fails it is unmodelled at this switch.

**Test.** `a_vxlan_device_that_checks_sources_needs_a_route_back_by_it` in `crates/feeds/tests/feeds/tunnels.rs`.

**Tried.** On paper: doubting every source that fails the check, as for a bridge. The switch's own hosts fail it, so a healthy overlay with systemd's defaults would be `unknown` throughout.

**Cost.** The agent of such a router lowers all its routes at each event.

**Then** a source on no tunnel end's edge port was still taken to pass. With [the link for `decap`](rp-filter-doubts-a-bridged-tunnel.md) the check is exact (`a_vxlan_device_that_checks_sources_drops_one_that_no_tunnel_end_has`). The above now holds only in a network that lacks that link.
