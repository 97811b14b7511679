# `input` and `output` chains didn't see a tunnel's packets

**Found by** the model tester `routers`.

**How it showed.** A rule that dropped UDP 4789 cut off all hosts behind the tunnel, with no report.

**Cause.** Those chains were never read.

**Fix.** They are read for the packets to and from each tunnel's address and port.

**Test.** `the_routers_own_chains_see_a_tunnels_packets` in `crates/feeds/tests/feeds/tunnels.rs`.

**Cost.** None.
