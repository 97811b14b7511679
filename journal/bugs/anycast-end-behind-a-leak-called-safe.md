# A move between tunnel ends was `safe` if the outer header was rewritten on its way

**Found by** the model tester `engine`, by reading.

**How it showed.** An outer header was leaked into an underlay VRF, where two switches ended it. A spine moved it to the one without the tenant's route, and that was `safe`.

**Cause.** A steady step ends each unmarked packet as it did, though perhaps at another exit. That was applied to the images of rewrites, which may be outer headers.

**Fix.** A landing says whether an exit rewrites the outer header and leaves it on. If there is such a tunnel, touched headers are followed back through all chains of rewrites, and the tunnels that they come to are stirred, unless all their relays lead on to one end.

**Not taken.** Stirring every tunnel whose landing is unknown. That is all of them where `decap` has a `lookup`, so each change in a tenant's VRF would search the whole overlay.

**Tests.** In `crates/compare/tests/cases`: `anycast-end-behind-a-leak`, `anycast-end-behind-two-leaks`, `anycast-end-out-of-a-tunnel`.

**Cost.** Where an underlay is reached by a leak, a steady change of it now searches the tunnels to its anycast ends. The first version searched those with one end too, which the model tester `engine2` found: 2 s for each harmless reroute under 128,000 tunnels. `crates/compare/tests/bulk.rs` has a test of that.
