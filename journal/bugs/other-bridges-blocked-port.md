# Another bridge's blocked port killed a live one with the same first ten letters

- **Found by** the model tester `joiner` (`ovs-other-bridges-blocked-port`). 61744567 made it.
- **It showed** as a trace that ended at `PORT (dead)` for a delivered packet.
- **Cause.** `rstp/show` lists all of a host's bridges, and their headings weren't read.
- **Fix.** Only the rows under the bridge's own name count: that of its `LOCAL` port, or else the switch's.
- **Test.** `another_bridges_spanning_tree_blocks_no_port` in `crates/feeds/tests/feeds/openflow.rs`.
- **Cost.** None.
