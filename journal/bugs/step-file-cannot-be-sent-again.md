# A gated file of steps couldn't be sent again

**Found by** the model testers `gate` and `clients`.

**How it showed.** If step 2 replaced a route of step 1, a second run called step 1 undone, and sent no more.

**Cause.** The command gave each step a key of its own, and waited for each verdict before it sent the step that would have excused it.

**Fix.** The gateway takes the whole file as one submission. The gate acknowledges a copy that waits for a later line, which lets the next step go. The test then showed that a file with no key, recorded over two runs, was called undone in a third. So any later gated change excuses a numbered copy if it comes again behind it.

**Tests.** `crates/hopcheck/tests/cli/step_files.rs`.

**Cost.** A gated file of steps has the size limit of one step, and needs a gateway of this release. A key under which 0.7.0's command gated steps names another submission now. `undone` can take 2 s longer.
