# A P4 switch's VRF was taken to cross the link

**Found by** the model tester `proxy`.

**How it showed.** `enforce` turned down a safe route, for a black hole at a next switch that has no VRFs.

**Cause.** In the model a packet keeps its VRF. In P4 it is one switch's metadata.

**Fix.** What a switch's ingress filters pass is looked up in `default`, unless its routes have VRFs that no mapped table chooses. Recording the routes in every VRF would have multiplied them.

**Tests.** `a_packet_that_no_entry_gives_a_vrf_does_not_keep_the_one_that_it_had` in `crates/hopcheck/tests/cli/proxy`.

**Cost.** With several VRFs, such a switch's routes all overlap, and are installed one at a time.
