# A critical alert went on for an address that only deserved a warning

**Found by** the random judge of `paging/judge.rs` (seeds 427 and 991), traced by a model developer.

**How it showed.** A retired translation had a dead end, which is critical. That was mended, the target was still dead, and the alert stayed critical.

**Cause.** An alert lasted while any fault of its kind stood on its destinations, and its severity is a label.

**Fix.** It ends when only faults of addresses that never worked are left, and those get a warning. An alert for a prefix that is lost everywhere goes on as before. So does one that a verdict shows to have worked, and any while the sweeps are 0.7.0's.

**Test.** `but_only_warns_once_its_dead_end_is_gone_if_it_was_retired` in `crates/faults/tests/tracking/paging/judge.rs`.

**Cost.** None.
