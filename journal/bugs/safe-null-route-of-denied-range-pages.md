# A safe null route of a denied range paged

**Found by** the model tester `pages` (find 16).

**How it showed.** It fired as a lost destination, though nothing had ever delivered it.

**Cause.** The end of any claim was owed.

**Fix.** On a switch with filters, the engine says which of it was delivered before the step.

**Test.** `what_an_acl_always_denied_is_never_owed` in `crates/faults/tests/tracking/paging/deliveries.rs`.

**Cost.** See [what the engine says](../the-engine-says-what-was-delivered.md).
