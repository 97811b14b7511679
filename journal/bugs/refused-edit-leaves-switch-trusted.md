# The reports in a refused edit made no switch blind

**Found by** the model tester `operator1`.

**How it showed.** A plain `edit` with a report was refused for a gap, a used `seq` or a typo. The gate then passed a loop with that report.

**Cause.** The gate only answered the asker.

**Fix.** The leader keeps such a file until it is decided. If it is refused, each change is owed before the answer goes. One whose `seq` is used is compared like any repeat, so a recorded file that is run again makes nothing blind. The gateway searches an edit that is too large.

**Tests.** `crates/hopcheck/tests/cli/refused_edits.rs`.

**Cost.** None.
