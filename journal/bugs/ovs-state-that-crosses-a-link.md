# What one Open vSwitch bridge wrote was lost on the next

**Found by** the model tester `routers`.

**How it showed.** A `pkt_mark`, two VLAN tags, or a group's source address made the next bridge drop packets that were `delivered`.

**Cause.** The mark began at 0 in each switch, and all writes to the frame were harmless.

**Fix.** The mark is unknown on linked ports if another switch writes it. The two writes are unmodelled.

**Test.** `a_mark_may_come_from_another_bridge`, `what_is_written_into_a_frame_may_matter_to_the_next_switch` in `crates/feeds/tests/feeds/openflow.rs`.

**Cost.** `unknown` where the answer could be wrong.

**Still open.** Tags that different flows push aren't counted together.
