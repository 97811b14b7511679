# Progress that overtook a refused report confirmed a phantom

**Found by** the model tester `time3`.

**How it showed.** An undo took a silent switch's `seq` 2. The source came back with progress that counted 2, and its own report 2 followed. A loop that never existed was a late finding by then.

**Cause.** Progress was believed once its `seq` was taken, by anyone.

**Fix.** The log keeps each source's first undo that it has yet to count. If the progress that first counts it ends a silence, that silence is a gap. Progress with a lower `seq` covers it as ever. The model tester `time5` showed that a later report, or queued progress, can overtake too, so those count alike (`a_later_report_or_queued_progress…`). The gap alone only moved the phantom to the audit that follows an expiry, so reviews also wait two seconds for the report.

**Weighed.** A wait for the report has no length that is safe by itself. One that comes later still can find that audit done.

**Test.** `progress_that_overtakes_a_report_with_an_undos_seq_confirms_nothing` and the next, in `crates/cluster/tests/fleet/gaps.rs`.

**Cost.** A field at the end of `time.gaps.N`. If the source did mean the undo, suspicions from its silence expire. Another sender's plain untimed change can't be told from the source's own, and is still counted.
