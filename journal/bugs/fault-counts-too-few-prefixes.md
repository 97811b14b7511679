# A large fault's `prefixes` could be too low (K53)

**Found by** the model that wrote [the audit](../audits-by-marks.md#complete-lists-of-addresses), which left the estimate unchecked.

**How it showed.** The manual says that it counts the prefixes that a fault may affect. Held against the from-scratch checker, it was too low in at least seven of `compare`'s random tests, as with 7 for 8.

**Cause.** Once counting had used its work, a cause was no longer sought, but only the places where it was sighted anyway were added. And every longer route at its switch was taken off, even if it had the same fault.

**Fix.** The search notes each cause on whose account it spares any work, and that inquiry's whole prefix then counts. Only the routes that hide the inquiry's own mark are taken off.
The inquiries together are for every cause, so the count is an upper bound.

**Not taken.** An exact count takes a walk for each of up to two million classes, and pages wait for the audit. The verified count alone would call a dead default route a few thousand prefixes.

**Test.** Every audit of `compare` now holds each count against the checker (`compare/src/audits.rs`).

**Cost.** Past about 50 ms of an audit's work, a count can be higher than before.
