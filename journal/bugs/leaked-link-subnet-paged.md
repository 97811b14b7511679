# A link's subnet paged in a VRF that leaks to it

**Found by** the model tester `pages5` (find 3).

**How it showed.** The subnet went with its link, and was critical for good in the other VRF.

**Cause.** The engine sought a link's declaration only in the VRF that the packet entered.

**Fix.** What is delivered only to switches that declare it as a link's, in the VRF that it has come to, isn't owed. Audits are unchanged.

**Test.** `a_links_subnet_is_not_owed_in_a_vrf_that_leaks_to_it` in `crates/faults/tests/tracking/paging/relays.rs`.

**Cost.** None.
