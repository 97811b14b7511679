# A port that spanning tree blocks forwarded

**Found by** the model tester `routers`.

**How it showed.** `trace` said `delivered` over a port that RSTP discarded on.

**Cause.** OpenFlow 1.3 lists such a port as live.

**Fix.** `stp.txt` is read, and a note names the switches that lack it.

**Tried.** OpenFlow 1.0's list of ports shows STP's blocking, but not RSTP's.

**Test.** `a_port_that_spanning_tree_blocks_neither_sends_nor_receives` in `crates/feeds/tests/feeds/openflow.rs`.

**Cost.** One more dump to collect.

**Still open.** Without that dump, nothing tells.
