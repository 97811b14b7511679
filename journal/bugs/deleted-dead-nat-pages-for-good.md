# Deleting a translation that never worked paged for good

**Found by** the model tester `pages` (find 19).

**How it showed.** The same change had an expected black hole elsewhere.

**Cause.** Any black hole in the verdict made every ended translation owed.

**Fix.** Only what the engine says was delivered is owed.

**Test.** `nor_is_a_dead_translation_that_goes_beside_an_expected_loss` in `crates/faults/tests/tracking/paging/deliveries.rs`.

**Cost.** See [what the engine says](../the-engine-says-what-was-delivered.md).
