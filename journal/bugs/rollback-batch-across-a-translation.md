# A `ROLLBACK_ON_ERROR` batch was one change, though a packet met two of its routes

**Found by** a model, by reading. It was a known issue, with a test that was expected to fail.

**How it showed.** A batch wrote the routes for an address and for what another switch translates it to. The states with only one of them were never judged.

**Cause.** The proxy compared only the routes' prefixes, and knows nothing of other switches' rewrites.

**Fix.** Once such a batch is clear, so that no rewrite can come in before it, the proxy asks whether one of its routes holds an address that a translation or a tunnel gives packets. If so it undoes the batch, and answers `UNIMPLEMENTED`.

The leader's targets of rewrites are merged and never shrink. So at first it didn't know such an address inside a prefix that is also leaked into its VRF, and a deleted translation went on refusing batches, as the model tester `fixes8` showed (find 6).
Now, if a target touches the batch, it reads the rewrites that stood at the batch's position from its tables.

**Left.** That reading stops at 2 million rules, and the merged targets then decide as before. Counting each target's rules would need the old value of every write, which the leader doesn't have. Nothing is asked in cluster format 1.

**Test.** `nor_do_routes_that_a_packet_meets_before_and_after_a_translation` and the two after it, in `crates/hopcheck/tests/cli/proxy`.

**Cost.** One more round trip for such a batch, and one with a tunnel's end is refused. Where a rewrite or a choice of VRFs touches it, the leader also reads its tables. `Reply::RewrittenInto`, from format 2, and the field `rewritten_into` of `ChangesResponse`.
