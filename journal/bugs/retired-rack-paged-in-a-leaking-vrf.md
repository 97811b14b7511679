# A retired rack went on paging in a VRF that leaks to it

**Found by** the model tester `pages5` (find 2).

**How it showed.** A lost rack was withdrawn with an `expect`, and its alert went on.

**Cause.** A withdrawal retired only the debts of its route's VRF. The other VRF may even be another shard's.

**Fix.** For debts that no claim made, a sweep also follows the same addresses' routes in the VRFs that they are leaked to (`sweep/leaks.rs`). The `expect` must cover the leaking VRF.

**Test.** The first two in `crates/faults/tests/tracking/paging/relays.rs`.

**Cost.** Those routes are read too while such a debt stands.
