# A batch deleted a route from two tables with no verdict

**Found by** the model tester `proxy3`.

**How it showed.** `enforce` installed a loop, and the record kept the route. A batch that moved a route to another table lost it.

**Cause.** Since the fix for two tables of routes, a route depends on all entries for its prefix. But a batch still took entries with different keys to be independent, and previewed each with its twin in place.

**Fix.** A run of independent updates ends where a route repeats.

**Test.** `a_batch_that_deletes_a_route_from_both_its_tables_is_gated`, in the proxy's `entries.rs`.

**Cost.** Such a batch takes two rounds, or gets `UNIMPLEMENTED` as `ROLLBACK_ON_ERROR`.
