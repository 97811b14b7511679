# Another VRF's route retired a tenant's lost prefix

**Found by** the model tester `pages7` (find 1), in a fix of the same day.

**How it showed.** Blue's alert ended when the default VRF denied or withdrew the same addresses, although blue doesn't leak there.

**Cause.** Every VRF that any rewrite leads to counted as a home for every VRF's debts.

**Fix.** Only the VRF to which the owing one leaks those addresses now counts, and only its withdrawals with an `expect`. A deny there no longer retires them, since nothing had checked for losses that go on.

**Test.** `nor_is_it_in_one_that_has_other_hosts_at_those_addresses` in `crates/faults/tests/tracking/paging/relays.rs`.

**Cost.** A rack that a deny retires can go on paging in a VRF that leaks to it, as before today. So can one whose leak went in the same sweep.
