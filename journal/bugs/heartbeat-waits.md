# One unanswered heartbeat stopped the next for 2 s

**Found** by reading openraft's source, in an earlier round.

**Cause.** openraft sends a peer no heartbeat until the last has ended, and expects the transport to end it after `soft_ttl`. Ours waited 2 s.

**Fix.** `soft_ttl` is 15 ms here, which is less than a round trip between sites, so it can't be the limit. After half an election timeout the heartbeat is sent again on a new link, with
doubling pauses, and the first answer counts. If that is on a new link, a stream of entries that waits on a small request starts again too. Without that, a leader whose old links are dead would keep office and commit nothing.

**Test.** The story `dead_links` of the simulation's `stalls`.

**Cost.** With one follower frozen, a cluster of three opens 6.8 connections a second, where it opened 3.5. A follower that is alone opens 64 for its pre-votes, as before, and gives each up after a second.
