# The gate moved a tunnel's end off the port that its forwarding entry names

**Found by** the model tester `splicer`.

**How it showed.** With `bridge fdb … via up1`, a route for that end by `up2` was recorded as `safe`, and the overlay was lost.

**Cause.** The port was held against the dump's route, with no premise.

**Fix.** Each such end has one.

**Test.** `a_route_by_hand_must_keep_to_the_port_that_a_forwarding_entry_names` in `crates/feeds/tests/feeds/tunnels.rs`.

**Cost.** [Every shard follows](source-doubt-lost-across-shards.md) such a router.
