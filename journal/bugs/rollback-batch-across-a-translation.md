# A `ROLLBACK_ON_ERROR` batch was one change, though a packet met two of its routes

**Found by** a model, by reading. It was a known issue, with a test that was expected to fail.

**How it showed.** A batch wrote the routes for an address and for what another switch translates it to. The states with only one of them were never judged.

**Cause.** The proxy compared only the routes' prefixes, and knows nothing of other switches' rewrites.

**Fix.** Once such a batch is clear, so that no rewrite can come in before it, the proxy asks whether one of its routes holds an address that a translation or a tunnel gives packets. If so it undoes the batch, and answers `UNIMPLEMENTED`.

**Left.** The leader keeps the targets of rewrites merged, so it doesn't know such an address inside a prefix that is also leaked into its VRF. Refusing for every target would refuse each batch of routes wherever a switch chooses among VRFs. Nothing is asked in cluster format 1.

**Test.** `nor_do_routes_that_a_packet_meets_before_and_after_a_translation` in `crates/hopcheck/tests/cli/proxy`.

**Cost.** One more round trip for such a batch, and one with a tunnel's end is refused. `Reply::RewrittenInto`, from format 2, and the field `rewritten_into` of `ChangesResponse`.
