# A default route behind an ACL hid a lost rack

**Found by** the model tester `pages` (find 1).

**How it showed.** A rack was lost and withdrawn everywhere, and nothing paged.

**Cause.** A border's default route out of an edge port counted as delivery, although its ACL denied private addresses.

**Fix.** A claim on a switch with filters pays only what the engine says is delivered. The end of such an idle claim retires nothing either.

**Test.** `a_default_route_behind_an_acl_pays_for_no_lost_rack` in `crates/faults/tests/tracking/paging/deliveries.rs`.

**Cost.** See [what the engine says](../the-engine-says-what-was-delivered.md).
