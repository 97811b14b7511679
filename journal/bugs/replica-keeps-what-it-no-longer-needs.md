# A replica kept a withdrawn leak's tables, and every port's name, for good

**Found by** the model testers `stalls` and `shards`, by reading and as what earlier fixes left.

**How it showed.** After a leak was withdrawn, its shard still held the whole leaked VRF and applied each change of it. Names of ports that had gone took 100 bytes each, without end.

**Cause.** An engine gives up neither a mirror nor a port's number.

**Fix.** Every 10 s a replica looks for a large mirror that no rewrite leads to, and for over twice the names that it began with. After a minute of either, a new replica is built beside it from the ledger, and takes its place.
That is how any replica is built, so no verdict rests on new logic. It waits until the withdrawal is stored and past any rewind, so that it throws no backlog's work away, and a leak that flaps keeps its tables.

**Not taken.** Removing them in place. The proof, the history and snapshots all refer to them.

**Tests.** `a_shard_gives_up_the_tables_of_a_withdrawn_leak_and_fetches_them_anew_for_the_next` and the one after it, in `crates/cluster/tests/fleet/gate/fetches.rs`. The verifier's part was only run by hand.

**Cost.** Memory for both copies for a moment. The new one replays the rewind window, and a shard's replicas may do so together. Its open questions are asked again. A leak that returns later is fetched again.
