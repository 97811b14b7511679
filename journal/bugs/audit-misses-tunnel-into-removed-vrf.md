# An audit missed every tunnel into a removed VRF

**Found by** the model tester `audits`.

**How it showed.** An edit removed the VRF of a tunnel's outer header. Its verdict was `unsafe`, but `audit` and `faults` were clean, and nothing paged.

**Cause.** The audit spared a tunnel if its first switch had a route for the outer header. A removed VRF keeps its routes.

**Fix.** The audit and the sifter ask one function, which minds the VRF. Tunnels with no route are sought only until their cause's list is full.

**Tests.** In `crates/compare/tests/cases`: `audit-tunnel-into-a-removed-vrf`.

**Cost.** None.
