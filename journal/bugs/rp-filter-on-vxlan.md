# `rp_filter` on a VXLAN device was ignored

**Found by** the model tester `wires`.

**How it showed.** The route back to a tenant left the tunnel, the kernel dropped all of that tenant's packets, and the verdict was `safe`.

**Cause.** Only ports were checked, and no filter of the model sees what comes out of a tunnel.

**Fix.** The host subnets of the other tunnel ends are held against the check. One that fails it is unmodelled at this switch.

**Test.** `a_vxlan_device_that_checks_sources_needs_a_route_back_by_it` in `crates/feeds/tests/feeds/tunnels.rs`.

**Tried.** On paper: doubting every source that fails the check, as for a bridge. The switch's own hosts fail it, so a healthy overlay with systemd's defaults would be `unknown` throughout.

**Cost.** The agent of such a router lowers all its routes at each event.

**Still open.** A source that is on no tunnel end's edge port is taken to pass. `crates/feeds/tests/feeds/open_bugs.rs` shows it. An exact answer needs filters that see a packet after `decap`. A doubt about all such sources is no way out: a verdict speaks for every source, so each change to a healthy overlay would be `unknown`.
