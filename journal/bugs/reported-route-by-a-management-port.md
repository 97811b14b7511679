# A report of a route out of a management port is `safe`

**Found by** an earlier review.

**How it showed.** A `set_route` to `eth0` that is submitted as a report, or given to `check`, counts as a delivery. The gate [refuses one](management-port-by-group-or-pipeline.md), and `import` and the agent never write one.

**Cause.** A management port is an edge port. Its role is in the switch's declared interfaces, which the engine and the oracle don't read.

**Fix.** None.

**Tried.** On paper only. A refusal would make the switch blind for telling the truth. If the leader rewrote the route, the report's repeat would no longer match what is stored. An unmodelled rule on the port would
[leave every audit incomplete](tables-worked-out-from-a-dump.md). The fix is for the engine and the oracle to end a path at such a port, outside its subnets, and to judge `set_interfaces` as a change of paths.

**Test.** `a_reported_route_out_of_a_management_port_delivers_nothing` in `crates/feeds/tests/feeds/open_bugs.rs`, which is expected to fail.
