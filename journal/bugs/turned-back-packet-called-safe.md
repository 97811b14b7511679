# A rewritten packet that a switch with no U-turns turned back was missed

**Found by** the model tester `engine`, by reading.

**How it showed.** A NAT rule with `ports` sent packets to a switch whose route was then left with only the way back. That was `safe`. So it was for `encap` and `decap` with `ports`.

**Cause.** The proof marks a stranding only where a route leads there. A rewrite with ports of its own needs no route, so a steady step could lose its packets.

**Fix.** If a steady step leaves or takes a single port on a switch with no U-turns, it stirs the rewrites that send over links, and the tunnels whose landing is unknown.

**Tests.** In `crates/compare/tests/cases`: `translated-packet-turned-back`, `outer-header-turned-back`, `inner-header-turned-back`, `leaked-inner-header-turned-back`.

**Cost.** None where switches make U-turns, or keep two next hops.
