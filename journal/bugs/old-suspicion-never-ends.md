# The suspicion of a report from before the window never ended

**Found by** the model testers `time` and `record`.

**How it showed.** Its verdict had a `suspected` loop, and no line of `watch` ever followed.

**Cause.** No suspicion was opened for an unchecked step, and its audit spoke only of what still stood.

**Fix.** What its audit doesn't confirm is withdrawn as `expired`.

**Test.** `the_suspicion_of_a_report_from_before_the_window_ends` in `crates/truth/tests/time/unknown.rs`.

**Cost.** None.
