# Intents couldn't be set after a failed load

**Found by** the model tester `operator1`.

**How it showed.** `intents` said that a base was being loaded.

**Cause.** A failed load leaves an empty one open, whose tables can't be read.

**Fix.** A load with no chunks counts as an empty base.

**Tests.** `crates/hopcheck/tests/cli/refused_edits.rs`.

**Cost.** None.
