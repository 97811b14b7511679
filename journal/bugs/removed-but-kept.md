# Rules of a removed switch or VRF are passed over

**Found by** the model testers `engine` (`stale-mirrored-filter`, `export-after-removal`) and `operator` (`export-after-remove-vrf`). It is also row 2.45.

**How it showed.** After a dry run of a NAT rule while a switch was removed, one replica called a loop `safe`. After a removal, `show` failed, and `check` refused the export.

**Cause.** A removed switch or VRF keeps its rules, and gets them back when it is added again. The clean-up after a trial went through present switches only, so
a mirrored filter stayed, and missed its deletion. An export left out some such rules, and kept others that no file could name.

**Fix.** The clean-up goes through every switch. A network file lists `removed_switches` and `removed_vrfs`, a base may have rules for them, and an export leaves
nothing out. An intent that an edit has emptied is exported with `may_be_empty`, so hand-written ones stay strict.

**Tests.** `a_trial_leaves_no_filter_of_a_removed_switch_behind` in `compare/tests/bounds.rs`, and `questions::an_export_keeps_what_names_a_removed_switch_or_vrf`.

**Cost.** Three optional fields in files. Over gRPC only a client that asks gets them: see [old-agent-stops-after-upgrade](old-agent-stops-after-upgrade.md).
