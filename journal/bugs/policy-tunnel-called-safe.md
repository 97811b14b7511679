# A policy route into a tunnel to a dead port was `safe`

**Found by** the model tester `engine`, by reading.

**How it showed.** A filter on an edge port tunnelled a subnet to a switch whose port for it was down.

**Cause.** Two shortcuts counted on each other. One brought back no marks from the tunnel's end, since the plain header has them too. The other dropped those, since no route leads there.

**Fix.** No mark is dropped as apart or bypassed where any rule tunnels the touched headers.

**Tests.** In `crates/compare/tests/cases`: `policy-tunnel-to-a-dead-port`.

**Cost.** Changes for prefixes that an entry's filter tunnels are searched beside a dead rack. DSCP marks cost what they did.
