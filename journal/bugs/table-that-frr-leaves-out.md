# A table that FRR didn't dump was taken for empty

**Found by** the model tester `feeds`.

**How it showed.** pbrd steered traffic into a black hole, and `import frr` had it `delivered` by the main table.

**Cause.** `show ip route vrf all` lists only the VRFs' tables.

**Fix.** A rule whose table has no dumped route is unmodelled.

**Test.** `a_table_that_frr_leaves_out_is_not_empty` in `crates/feeds/tests/feeds/settings.rs`.

**Cost.** `unknown` where the answer could be wrong.
