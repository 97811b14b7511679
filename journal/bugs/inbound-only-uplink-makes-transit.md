# A border with an unnumbered uplink became transit

**Found by** the model tester `proxy3`.

**How it showed.** Packets from outside were lost, and `check` said `safe`. The gate also refused an import's own change when such a port went down.

**Cause.** The fix for spare ports counted only what can be routed out of a port.

**Fix.** A port that has a carrier in any dump is in use. The test had pinned the opposite, and now demands this.

**Test.** `a_spine_with_an_unused_port_is_no_source_of_traffic`, in feeds' `cabling/healthy.rs`.

**Cost.** A spine with a live spare port is a source of traffic, as in 0.7.0.
