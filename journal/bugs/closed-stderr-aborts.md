# A command aborted if its standard error was closed

**Found by** the model tester `clients`.

**How it showed.** `up --restart` died with its first node, and `submit` in an outage.

**Cause.** `eprintln!` panics if the write fails. So does the report that the logger makes of its own failed write.

**Fix.** The command's crate has its own `eprintln!`, which ignores a failure, and the logger makes no such report.

**Test.** `crates/hopcheck/tests/cli/replay/outages.rs`.

**Cost.** None.
