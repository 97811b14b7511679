# A legacy iptables rule was reported after a later route

**Found by** the model tester `agent`.

**How it showed.** A `DROP` and then a route made a firm loop that never existed. The reverse hid a real one.

**Cause.** Routes were told at once, and legacy tables at the next poll, up to 200 ms later.

**Fix.** The thread that reads the kernel also fetches those tables with `getsockopt`, every 10 ms and beside each message, and compares them without their counters. A difference is an event like any other. To have progress trail the poll would have made each such router stale for good.

**Test.** `nor_are_a_legacy_rule_and_a_route` in `crates/hopcheck/tests/cli`.

**Cost.** A copy of the tables at each look. Past 256 KiB that is held to a tenth of a core, and the order is then less sure.
