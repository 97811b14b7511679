# A tunnel's outer header had DSCP 0 and source port 0

**Found by** the model tester `routers`.

**How it showed.** Filters on the spine by either gave a false `delivered` or `denied`.

**Cause.** The device's `tos` and `srcport` weren't read.

**Fix.** The header has the `tos`, and the lowest port of the range.

**Test.** `the_outer_header_has_the_devices_tos_and_one_of_its_source_ports` in `crates/feeds/tests/feeds/tunnels.rs`. One old test expected source port 0.

**Cost.** An agent's first report rewrites each tunnel route.

**Still open.** A filter that splits the range of source ports, and `tos inherit`, need more than one constant header (the two `known_issue_…` after that test).
