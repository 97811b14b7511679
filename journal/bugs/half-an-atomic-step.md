# A late finding's cut had half an atomic step

**Found by** the model tester `record1`.

**How it showed.** Its `seqs` had the step's first line, and the witness was no path on that cut.

**Cause.** Only a step's last change was taken back.

**Fix.** `Timeline::cut` takes back every change of the steps that are left out.

**Tests.** `a_late_findings_cut_has_all_of_an_atomic_step_or_none`, in `crates/truth/tests/time/proofs.rs`.

**Cost.** None.
