# An expected fault for one port paged in a sweep with no new step

**Found by** the random judge of `paging/judge.rs` (seed 397), traced by a model developer.

**How it showed.** A warning came one sweep after the expected change.

**Cause.** A class with a suspended acceptance is replayed in every sweep, by a header that lacked this fault. An audit's witness brings such an acceptance back, but that was skipped if no step had come.

**Fix.** It is skipped only if no class was replayed either.

**Test.** `so_is_an_expected_fault_for_one_port_in_a_sweep_with_no_new_step` in `crates/faults/tests/tracking/paging/judge.rs`.

**Cost.** None.
