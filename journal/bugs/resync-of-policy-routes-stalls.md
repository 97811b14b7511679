# A resync of policy routes below exemptions stalled all verdicts

**Found by** the model tester `engine`, by reading.

**How it showed.** With 800 of each, no verdict came in 90 s.

**Cause.** For each filter that came or went, all the marks of every permit above it were made again.

**Fix.** A step works out each filter's marks once. One that overrides more than 256 others has one mark on their hull.

**Tests.** In `crates/compare/tests/bulk.rs`: `a_resync_of_policy_routes_below_exemptions_is_judged`.

**Cost.** That mark makes more headers suspect than the many did.
