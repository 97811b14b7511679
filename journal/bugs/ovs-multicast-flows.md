# Flows for multicast destinations vanished

**Found by** the model tester `routers`.

**How it showed.** A real packet looped, and `check` exited with 0.

**Cause.** The table that becomes routes lost the destinations that routers don't forward.

**Fix.** An OpenFlow switch keeps them.

**Test.** `a_route_may_be_for_multicast` in `crates/feeds/tests/feeds/openflow.rs`.

**Cost.** None.
