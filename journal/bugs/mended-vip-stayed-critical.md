# A mended translation stayed critical beside twenty null-routed sources

**Found by** the model tester `pages7` (find 3), in a fix of the same day.

**How it showed.** Its server came back, and its alert went on.

**Cause.** The wider matches that stand in for many also held sources that had always been dropped, so nothing paid them.

**Fix.** They are used only if no other header of the class was being lost. Otherwise the loss is unknown, as before today.

**Test.** `sources_that_were_always_dropped_keep_no_mended_translation_critical` in `crates/faults/tests/tracking/paging/firewalls.rs`.

**Cost.** Such an address's outage raises `HopcheckUnchecked`, and may only warn if it is withdrawn meanwhile.
