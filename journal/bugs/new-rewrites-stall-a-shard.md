# Rewrites to new targets stalled a shard, starved its questions and filled its memory

**Found by** the model testers `shards` and `stalls`.

**How it showed.** 400 NAT rules took a verifier to 800 MiB. One a second kept a dry run from ever ending. 10,000 beside 64,000 filters would have taken
eight minutes. With install times, 300 had replicas built again over 700 times.

**Cause.** A replica stopped for each new target. Each fetch brought every filter of the network. Afterwards the replica followed the leader afresh, which
forgot its questions and had 2 MiB of feeds sent again. For a timed change it was built again, since its history lacked the target's past.

**Fix.** A replica stays where it is, and tells the leader nothing. One fetch serves all the feeds in hand, so the further behind it is, the fewer it makes.
It brings only routes, and filters that the shard can't have. The steps that the leader didn't feed are fetched too: later ones are applied in their turn,
and `Backfill` puts past ones into the history, each with the rules that it replaced.

**Tests.** `crates/cluster/tests/fleet/gate/fetches.rs` counts the fetches and what they bring, and holds late rewrites on three shards against one.
The tests' cluster now builds and fetches with the product's code.

**Cost.** No format changed. A fetch still has a log node read its filters and sift the steps that can be taken back, once for each batch.
