# An atomic step pooled narrow expects into a blanket one

**Found by** the model tester `operator`.

**How it showed.** A switch's credential sent 512 lines that each expected a /9, and one that null-routed everything. The step was recorded as `expected`.

**Cause.** Breadth was checked line by line, but a step is judged by all its lines' entries together.

**Fix.** The gateway checks the whole step too, for `expect` and for `set_local`.

**Test.** `an_atomic_steps_lines_do_not_add_up_to_a_blanket` in `crates/hopcheck/tests/cli/upkeep/rights.rs`.

**Cost.** A step whose lines repeat one entry counts it each time, so a large one may need `--expect-anything`.
