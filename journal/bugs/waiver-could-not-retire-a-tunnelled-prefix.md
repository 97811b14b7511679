# An exact waiver couldn't retire a tunnelled prefix

**Found by** the model tester `pages5` (find 7).

**How it showed.** A /16 with a longer route inside paged again when its waiver ended.

**Cause.** If the step that lost it moved none of its routes, the debt was named by its fragments, so the /16 was a wider waiver.

**Fix.** The engine names each class that is lost whole, and the debt takes that prefix.

**Test.** `its_own_waiver_retires_a_tunnelled_prefix_with_a_longer_route_inside` in `crates/faults/tests/tracking/paging/relays.rs`.

**Cost.** None. Debts that are stored already keep their names.
