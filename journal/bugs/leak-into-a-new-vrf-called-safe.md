# A step that added a VRF and leaked into it was called `safe`

**Found by** the model developer `engine`, by reading.

**How it showed.** In the engine alone. A filter for all VRFs discarded the leaked packets, and no suspect had them. It takes one step with both an edit and changes.

**Cause.** The proof is made afresh after a step that adds a VRF. Until then, filters that name no VRF have no marks in it. Its own headers were all suspects, but not those that are rewritten into it.

**Fix.** During that step, all of a new VRF has a mark of every flaw.

**Tests.** In `crates/compare/tests/cases`: `leak-into-a-new-vrf`.

**Cost.** None for other steps.
