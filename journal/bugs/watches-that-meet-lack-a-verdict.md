# Two watches that met at a time both lacked a verdict

**Found by** the model tester `clients`.

**How it showed.** A change was logged just before the time, and committed just after. `history` didn't wait for a time that was yet to come at all.

**Cause.** The time was looked up among the committed steps as soon as it had come.

**Fix.** A look-up, and a search with a time, also waits until all that was placed by then is committed.

**Tests.** `crates/hopcheck/tests/cli/times_ahead.rs`.

**Cost.** Up to one commit for each such question.
