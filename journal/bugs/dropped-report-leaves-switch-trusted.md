# Reports were dropped, and their switches stayed trusted

**Found by** the model testers `clients` and `record`.

**How it showed.** The gate passed a loop with a report that had been refused as a copy of another line, was in an atomic step that was too large or couldn't be unpacked, or followed a refused step.

**Cause.** A line was known by its `sending` and id alone, and HTTP ignored `offset` for reports. `Propose` never searched what it turned away. `submit` stopped at the first step that failed.

**Fix.** A line's text is part of what it is known by, and each line of a refused step that is no copy is owed. `Propose` searches as `Submit` does. `submit` sends every step that it has read, with a stand-in for what it couldn't read.

**Tests.** `crates/hopcheck/tests/cli/step_files.rs`.

**Cost.** One hash of each line. The text counts only from format 2. At first it always did, and the model tester `disks2` had an old gateway's late copy recorded after a new one's refusal.
