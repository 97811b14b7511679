# An undo or intents under an edit's `attempt` were confirmed, and not recorded

**Found by** the model tester `operator1`.

**How it showed.** Each got the edit's answer.

**Cause.** The gate knew all three by the bare number.

**Fix.** The first kind to use a number claims it in the log, and the others get one derived from it. So what 0.7.0 stored still names the same calls.

**Tests.** `crates/hopcheck/tests/cli/refused_edits.rs`.

**Cost.** One small entry for each such call.
