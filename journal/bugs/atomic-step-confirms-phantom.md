# Reports in an atomic step left no gap

**Found by** the model testers `time` and `record1`.

**How it showed.** A silent source's resync, or its late reports, came with `--atomic`, and a phantom was confirmed.

**Cause.** `Sequencer::place` neither opened gaps nor looked at the lines' times.

**Fix.** It does both, for gated steps and edits too. Gaps are logged ahead of their steps, so no stamp has to carry them.

**Tests.** `a_resync_in_an_atomic_step_leaves_a_gap`, `so_does_a_late_report_in_one`, in `crates/truth/tests/time/gaps.rs`.

**Cost.** A source's late atomic step gets an `unchecked` line.
