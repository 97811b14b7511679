# Of two lost tunnels only one paged

**Found by** the model tester `pages` (find 9).

**How it showed.** One change deleted two tunnelled /16s, and the alert ended when the witness's was back.

**Cause.** A wide tunnel was guessed to deliver nothing, so only the witness was owed.

**Fix.** The engine says which rewritten headers a step has lost everywhere.

**Test.** `each_wide_tunnel_that_a_change_loses_is_owed` in `crates/faults/tests/tracking/paging/deliveries.rs`.

**Cost.** See [what the engine says](../the-engine-says-what-was-delivered.md).
