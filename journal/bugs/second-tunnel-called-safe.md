# A second tunnel to an address was called `safe`

**Found by** the model tester `engine`, by reading.

**How it showed.** A switch got a `decap` filter for a new sort of tunnel, and then that tunnel was added. Its packets came to a dead end, or looped. With the filter in the base, the verdict was right.

**Cause.** A tunnel's landing speaks for every header to its end. But it was worked out again only if a change overlapped the outer headers that had been sent so far.

**Fix.** A change is held against the ends by its VRF and destination alone.

**Tests.** In `crates/compare/tests/cases`: `landing-of-a-second-tunnel`.

**Cost.** A filter that forwards now has the landings of all ends under its `dst` worked out again, whatever else it matches.
