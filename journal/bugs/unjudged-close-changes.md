# A fault could stand unreported behind an `unchecked` line

**Found by** reading the stated limits on close changes: crowds, edits among close changes, and shards with many rewrites.

**How it showed.** The verdict was `safe`, and `watch` said only `unchecked`, even if the fault went on standing.

**Cause.** Nothing followed the line.

**Fix.** What the change touches is audited, and a fault that stands there is a late finding with `"audit": true`.

**Test.** `and_what_stands_among_its_headers_is_audited` in `crates/truth/tests/time/crowds.rs`.

**Cost.** Audits take up to a twentieth of the time. One may show an older fault under a harmless change, and `watch` then exits with 1.

**Left.** A fault that has ended by then is still missed. For crowds, finding it is as hard as satisfiability. [Edits](edit-hides-close-fault.md) and [many rewrites](many-rewrites-unchecked.md) have files of their own.

**Tried and undone.** Showing a loop with an unsure cycle only as suspected, and not as a late finding. In the trace with seed 23002701 that loop is real and lasts, so it
was then in no late finding, which the contract forbids. The same reports fit an order in which it never existed, so no answer suits both, and the contract
allows a late finding that is real up to the clock error. The random traces excuse no phantom, and the seeds that have this one are expected to fail, in `crates/truth/tests/time/random.rs`.
