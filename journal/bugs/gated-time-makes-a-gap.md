# A gated line's old time made a gap in a healthy source

**Found by** the model tester `time3`.

**How it showed.** A real loop of 0.5 s through that switch only expired.

**Cause.** The gap for a late atomic step was made for gated steps too, which aren't installed yet.

**Fix.** The gate places its steps by `Sequencer::place_gated`, which makes no such gap.

**Test.** `an_old_time_leaves_a_gap_before_a_step_of_reports_but_not_before_a_gated_one`, in order's `cluster_time.rs`. It shows both calls. Only the tester's `needless-gap-hides-loop.py --gated` shows that the leader picks the right one.

**Cost.** None.
