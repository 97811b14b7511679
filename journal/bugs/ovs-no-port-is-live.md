# With no live port, all counted as live

**Found by** the model tester `routers`.

**How it showed.** BFD had failed every port, and a failover group still `delivered`.

**Cause.** No `LIVE` was taken for OpenFlow 1.0, which never shows it.

**Fix.** In a dump of a later version, such a group is unmodelled. Old releases show no `LIVE` there either, so it isn't taken for dead.

**Test.** `where_no_port_is_live_only_openflow_1_0_says_nothing_by_that` in `crates/feeds/tests/feeds/openflow.rs`.

**Cost.** `unknown` where the answer could be wrong.
