# A shard that lacked a route didn't know that it had broken a premise

**Found by** the tester `premise`, a model. The developer of the premises had noted it.

**How it showed.** A report moved a prefix on a router with strict `rp_filter`, which was `unknown` and paged. A gated change for another destination was then `safe` on four shards, and `unknown` on one.

**Cause.** Such a premise doubts packets for every destination, and a shard was sent only the routes in its range. The same held for `arp_filter` and for a mapped address.

**Fix.** Every shard [follows](../leader-as-hub.md#switches-that-every-shard-follows) the switches that have such a premise. It keeps their routes in a table that only premises read, and that rewinds leave alone. The leader marks their steps as it does those for a tunnel's end.
A ledger finds those switches in its tables when it starts, so no stored format has changed.

**Considered**, on paper only.

- Mirroring, as for tunnels, is by prefix and for all switches. One router with `rp_filter` would have every shard hold every route.
- The leader's index for alerts knows of broken premises, but lags by seconds, so a verdict that used it would depend on timing.

**Tests.** `by_hand::every_shard_doubts_a_check_of_sources_that_a_route_has_outdated` in the command's tests, and the engine's `premises.rs`.

**Cost.** Protocol 9. Each replica holds such a switch's routes, at an estimated 60 bytes each, and is sent each change to them. The gate takes that change to conflict with any other. So where every router has `rp_filter`, more shards share the judging but not that memory.
Building a replica there reads all the ledger's routes once more, and a log node reads its groups, filters and premises at each start. None of this was timed.

**Left.** Within the one dry run that gives a switch its first such premise, a later line sees only its shard's routes. A rewind takes these doubts as they are now. A step whose verdict an earlier release hadn't stored when it stopped may miss the other shards, until they are next built. None of the three has a test.
