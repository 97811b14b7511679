# `faults` listed a mended fault as open

**Found by** the model testers `pages` (find 21) and `console` (7).

**How it showed.** An alert's first root cause was mended, and its id stayed, with the other's words. A mended fault also stayed until the next sweep.

**Cause.** An alert's label was taken for a root cause, and the last sweep overruled the tracker.

**Fix.** A line's id follows its cause, each cause of an alert is marked `pages`, and a fault that the tracker has cleared since the sweep is left out.

**Test.** `an_alert_that_outlasts_its_first_root_cause_marks_the_other_and_adds_no_line` in `crates/faults/tests/tracking/paging/later.rs`.

**Cost.** None.
