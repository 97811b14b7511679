# A deleted route still uncovered a looping one

**Found by** the model tester `connect4`.

**How it showed.** The gate passed a deletion, and real packets looped by a backup with the same next hop, by a route of a later table, or by a floating default route.

**Cause.** [The earlier fix](routes-in-reserve-loop.md) claimed only routes that hid a different one in their own table, and no default route.

**Fix.** A route is claimed if it hides any other of its prefix, or any at or inside its prefix in a later table. For a default route the claim is only that one exists, so other changes stay firm. The same goes for a route with a rival in FRR's RIB, or a floating one in EOS's or SONiC's configuration. Those three were tried on dumps alone.

**Tests.** `crates/feeds/tests/feeds/reserves.rs`, and the last ones of `frr.rs`, `eos.rs` and `sonic.rs` there.

**Cost.** That of the earlier fix, for more routes. A hidden default route costs an agent nothing.
