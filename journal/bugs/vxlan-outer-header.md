# A tunnel's outer header had DSCP 0 and source port 0

**Found by** the model tester `routers`.

**How it showed.** Filters on the spine by either gave a false `delivered` or `denied`.

**Cause.** The device's `tos` and `srcport` weren't read.

**Fix.** The header has the `tos`, and the lowest port of the range.

**Test.** `the_outer_header_has_the_devices_tos_and_one_of_its_source_ports` in `crates/feeds/tests/feeds/tunnels.rs`. One old test expected source port 0.

**Cost.** An agent's first report rewrites each tunnel route.

**Then** a filter that split the range of source ports, or read a DSCP under `tos inherit`, still gave a wrong firm answer. Each tunnel end now declares its ranges. A switch whose rules treat two such headers differently has an unmodelled rule for the one that the model sends (`feeds/src/lower/outer_headers.rs`).
The two tests after that one show it. An exact answer would need an `encap` that copies from the inner header.

**Left.** Filters that are written by hand aren't held against the ranges. Nor are those of EOS and SONiC's tunnels known, nor an altered `ip_local_port_range`.
