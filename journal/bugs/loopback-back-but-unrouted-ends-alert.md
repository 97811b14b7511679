# A loopback's alert ended although no route to it was back

**Found by** the model tester `pages` (find 8).

**How it showed.** Its owner had it again, and no other switch could reach it.

**Cause.** Lost routes to a loopback were forgotten while the loopback itself was gone.

**Fix.** They are kept while it is delivered, owed or declared, and count once it is back.

**Test.** `the_routes_to_a_loopback_stay_owed_while_that_is_gone` in `crates/faults/tests/tracking/paging/deliveries.rs`.

**Cost.** None.
