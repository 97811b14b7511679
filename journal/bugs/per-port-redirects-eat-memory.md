# A redirect for each of 64 links took gigabytes

**Found by** the model tester `engine`, by reading.

**How it showed.** The verifier went from 75 MiB past 2 GiB in one change.

**Cause.** Every route of the neighbour was queued for a check, for each filter and each link.

**Fix.** A step queues each switch's routes in a layer once.

**Tests.** In `crates/compare/tests/memory.rs`: `a_redirect_for_each_link_checks_the_neighbours_routes_once`.

**Cost.** None.
