# Beside a blind switch, an `expect` of a black hole covered a loop (K44)

**Found by** the model that wrote [the rule for blind switches](../blind-switches.md), which made it an assumption.

**How it showed.** An entry sends a prefix to its home and to a blind spine, which may send it back. The home withdraws it, expecting a black hole, and passes the gate. The entry may then have only the loop.
The random test had added a `loop` to each such `expect`. Without that, it failed at seeds 20 and 52.

**Cause.** A lost delivery counted only as a black hole.

**Fix.** It counts as a loop too where the header may go round: a blind switch's packets can come to a blind switch, an entry or a blind switch leads into a known cycle, or the network has rewrites.
Otherwise the withdrawal passes as before, as it does beside a blind rack.

**Tests.** `compare/tests/blind.rs`: the random ones, which no longer add that `expect`, and `an_expected_black_hole_covers_no_loop…`.
`and_go_round_by_it…` in `cli/blind_senders.rs` has a new tunnel end, which passed although a blind switch's tunnel then looped. The test before it had pinned that `safe`, and now expects `loop` too.
In its own network nothing could loop, but a shard can't see where the inner packets go.

**Cost.** Such a withdrawal is `unknown` until the switch is back or it expects `loop` too. Each takes one more walk from all entries.

**Left.** K44's other half: a new failure on known switches is `unsafe`, although the blind one may have had the like. Its witness is true whatever that switch does, and `unknown` would stop the change just the same.
No ruling asks for it, and I didn't try.
