# Any switch could hide an outage of a leaked or translated prefix

**Found by** the model tester `audits`.

**How it showed.** An unrelated leaf declared a shared /24 as a link's subnet in a tenant's VRF. A null route for it was then in no audit. The from-scratch checker agreed.

**Cause.** A switch claimed an address only by its route for the header as it starts. After a leak, NAT or tunnel it has none, and a policy route needs none.

**Fix.** A path also claims the address by any route or policy route that holds it, in the VRF that the packet has come to, where it is delivered, translated or tunnelled. Defaults and summaries yield as before. The search, the walk and the checker all do so.

**Not taken.** Taking "no route" for a claim. A leaked default route, or a filter that traps a routing protocol, would then claim every link's subnet, and page.

**Tests.** `crates/compare/tests/declarations.rs`.

**Cost.** Audits list faults that were hidden. A declaration counts only in its own VRF, so a switch that delivers a leaked address must declare it in the VRF that it is leaked from.
