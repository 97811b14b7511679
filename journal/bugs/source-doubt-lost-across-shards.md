# A shard that lacks a route doesn't know that it has broken a premise (open)

**Found by** the tester `premise`, a model. The developer of the premises had noted it.

**How it showed.** A report moved a prefix on a router with strict `rp_filter`, which was `unknown` and paged. A gated change for another destination was then `safe` on four shards, and `unknown` on one.

**Cause.** Such a premise doubts packets for every destination, and a shard is sent only the routes in its range. The same holds for `arp_filter` and for a mapped address.

**Considered**, on paper only; no fix was built.

- Mirroring, as for tunnels, is by prefix and for all switches. One router with `rp_filter` would have every shard hold every route.
- The leader's index for alerts knows of broken premises, but lags by seconds, so a verdict that used it would depend on timing.
- What would work is to send every shard the routes of just those switches, or to have the leader log a rule with the step that breaks the premise. Either changes what a shard is sent, loads and rewinds.

**Test.** `known_issue_a_check_of_sources_stays_in_doubt_in_a_shard_that_lacks_the_route`, in the engine's `premises.rs`.
