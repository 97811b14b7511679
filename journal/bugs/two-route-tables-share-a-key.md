# Two tables of routes overwrote each other

**Found by** the model tester `proxy`.

**How it showed.** Deleting a /32 from a table of hosts deleted the route, though the table of prefixes had it too. Apart from that, an alias for the default VRF made every route of a table with no VRFs unmodelled.

**Cause.** Each entry's rule was worked out alone. And the proxy made up the switch's own name `default`, which the alias had taken.

**Fix.** The mirror indexes entries by their route. Those that agree give it, and those that differ are unmodelled. A table with no VRFs is in the network's `default`, unless `vrfs` has that key.

**Tests.** `two_tables_may_have_one_route` in `entries.rs`, under `crates/hopcheck/tests/cli/proxy`.

**Cost.** An index entry for each route.
