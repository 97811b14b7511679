# An untimed change that was held behind a timed report was dated late

**Found by** the model tester `fixes10`. [The fix of the early date](untimed-change-overtakes-report.md) had made it.

**How it showed.** An untimed change waited, by `seq` or `after`, for a report that waited for its turn. Another switch made a change 15 ms after it had come. A rewind put that one first, and confirmed a loop that never was.

**Cause.** It was dated at the present of its release.

**Fix.** It keeps the date of its arrival, unless later steps have been placed meanwhile. So does an atomic step.

**Left.** Another untimed change that passes it is such a step, and so is dated up to the longest wait ahead of the watermark. The log has no stamp for an untimed step that is late. Two ways were weighed, and neither built:
to place the awaited report early breaks the time order of the contract, and a gap for that span would make its neighbours' verdicts `unknown`. A single report that queues behind an atomic step is dated at that step's placing.

**Test.** `one_that_is_held_behind_a_report_keeps_the_date_of_its_arrival` in `fleet/untimed.rs`. Only the tester's script was seen to fail: 10 of 10 before, and 0 or 1 after, on busy cores. The `known_issue_…` after it shows what is left.

**Cost.** Eight bytes for each held change.
