# A retry called recorded steps `held`

**Found by** the model tester `record6` (find 4).

**How it showed.** Another submission overwrote the first step of a gated file. The file's retry under its key rightly refused that step, but said that the others waited for one "which wasn't recorded". All were recorded.

**Cause.** A gateway sends a file's next step once the last is acknowledged, and the gate acknowledged a refused retry only if the file's own lines had replaced it.

**Fix.** It acknowledges every retry of a recorded step. Later steps get their first verdicts, or are judged if they never were, as with no key.

**Test.** `a_retry_tells_of_the_recorded_steps_behind_one_that_has_been_overwritten` in `crates/hopcheck/tests/cli/step_files.rs`.

**Cost.** A client that asks for acknowledgements gets one ahead of that refusal.
