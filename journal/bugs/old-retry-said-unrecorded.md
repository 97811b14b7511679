# Past retention, a recorded line was said to be unrecorded

**Found by** the model tester `record4` (find 3).

**How it showed.** The retry of a gated line that retention had dropped got `"recorded": false`, though the record had it.

**Cause.** The gateway gave that to every final answer with no position.

**Fix.** `recorded` is left out there, both in the refusal and where the answer is that the tables agree.

**Test.** `a_gated_line_that_retention_has_dropped_is_not_said_to_be_unrecorded` in `gateway/src/core/tests/steps.rs`.

**Cost.** None.
