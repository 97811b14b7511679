# A repeated atomic file of reports was answered line by line

**Found by** the model testers `record` and `clients`.

**How it showed.** Reports that had been recorded singly and came again with `--atomic` got their own verdicts, and the clients gave them each other's witnesses.

**Cause.** The gateway refused mixed answers only for gated steps.

**Fix.** It does so for steps of reports too. That needs no blind spot: a line that differs from the record has been refused by the leader, and the others are recorded.

**Tests.** `crates/hopcheck/tests/cli/step_files.rs`.

**Cost.** None.
