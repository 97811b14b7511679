# A disabled or locked member of a bridge carried traffic

**Found by** the model tester `routers`.

**How it showed.** `trace` said `delivered` for packets that were lost.

**Cause.** `info_slave_data` wasn't read.

**Fix.** The bridge is unmodelled while a member is up and is locked, disabled, listening or learning. One that spanning tree blocks has another way round it.

**Test.** `a_bridges_member_may_be_up_and_take_nothing` in `crates/feeds/tests/feeds/ports.rs`.

**Cost.** `unknown` while spanning tree brings a member up.
