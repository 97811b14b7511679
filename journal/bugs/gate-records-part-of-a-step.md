# The gate recorded a part of a step, and a cut line split its step

**Found by** the model testers `gate`, `clients` and `connect1`.

**How it showed.** Over HTTP, or in a file whose first line had no `step`, each gated or dry-run line was judged alone. A line that was cut short left the rest of its step to be recorded, with an `unsafe` for a loop that never stood. Over HTTP a step that passed its deadline was dropped, and the next recorded.

**Cause.** The command, the gateway and `check` each grouped lines in their own way, the gateway only for reports, and all took an unreadable line for a step of its own.

**Fix.** `model/src/json/steps.rs` groups for all. It reads a `step` from a cut line, and keeps any other bad line with both its neighbours. `gateway/src/steps.rs` sends steps in turn under one deadline. Any call that isn't atomic refuses a line with a `step`. `plan` still takes lines apart, which is its job.

**Tests.** `crates/hopcheck/tests/cli/step_files.rs`, whose first test is random, and the tests of `steps.rs` in `model`.

**Cost.** One garbled line can refuse two sound steps. Over HTTP, a dry run of several steps is now an error, as it was for the command.
