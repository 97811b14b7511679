# Removing a VRF and adding it again forgot its losses

**Found by** the model tester `pages` (find 12).

**How it showed.** A paging prefix was silent from then on, and an expected fault paged.

**Cause.** Sweeps dropped all that they knew of a removed VRF, whose rules stay.

**Fix.** It is kept, and only left out of audits.

**Test.** `what_is_owed_and_expected_in_a_vrf_outlasts_its_removal` in `crates/faults/tests/tracking/paging/deliveries.rs`.

**Cost.** A removed VRF's debts stay in the record.
