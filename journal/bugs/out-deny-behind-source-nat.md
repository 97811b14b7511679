# An `out` deny by hand was judged by the translated source

**Found by** the model tester `connect9` ([a lead](../finds/connect9/FINDS.md)).

**How it showed.** A deny of a masqueraded subnet met no packet in the model. Installed above the router's own rules, it meets them all.

**Cause.** An `out` filter comes after every rewrite.

**Fix.** A proposed `out` deny by source address or port is `unknown` where a lowered filter sets that field for its destinations.

**Test.** `an_out_deny_by_source_is_in_doubt_behind_source_nat`. It wasn't tried with real packets.

**Cost.** That holds even for a source that the NAT leaves alone. One that isn't gated is still taken as written.
