# A new proxy read a staged pipeline as the live one

**Found by** the model tester `proxy`.

**How it showed.** After a restart between `VERIFY_AND_SAVE` and `COMMIT`, it vouched for the staged, empty tables.

**Cause.** Only the old proxy's memory knew, and no reading shows it.

**Fix.** The record's unmodelled rule has the id `staged`, and a new proxy looks for that before it reads.
**Left:** a proxy that dies between forwarding the call and reporting it, or in an outage of the cluster.

**Tests.** `a_new_proxy_knows_that_a_pipeline_is_only_saved` in `crates/hopcheck/tests/cli/proxy`.

**Cost.** One narrow question for each switch at a start. A switch that drops a staged pipeline stays unmodelled until one is committed.
