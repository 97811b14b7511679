# Overlapping faults of a translated address could be silent

**Found by** the random judge of `paging/judge.rs` (seeds 566, 696, 877 and 955), traced by a model developer.

**How it showed.** No critical alert named the address.

**Cause.** There were four.

| seed | what was wrong |
|---|---|
| 566 | A warning named it, so the critical alert for the same root cause left it out |
| 696 | An entry that came to lose it while nothing delivered it was no unexpected loss, and so joined an expected one unseen |
| 877 | It was owed, but a new root cause inherited an acceptance, since the unexpected cause before it was one that no plain audit lists |
| 955 | A filter for one port met it only after translation, so no witness followed that port |

**Fix.** Only an alert as grave counts as naming a destination. Entries' new losses count whether or not the header is delivered. All the losses of an owed header count. A filter's witnesses are also tried on up to eight rewritten destinations with an expected fault.

**Test.** `a_translated_address_pages_beside_overlapping_faults` in `crates/faults/tests/tracking/paging/judge.rs`, until now an expected failure. The model of `paging/model.rs` got the second and third rule, each of which asks for more pages.

**Cost.** Up to 64 more headers in a sweep's replay.
