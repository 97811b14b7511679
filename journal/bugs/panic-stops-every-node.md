# One panic in the engine would stop every verifier, and each leader in turn

**Found by** the model that reviewed the design, by reading. No input is known that causes one.

**How it showed.** With a panic planted for one change, that change got no verdict, and the nodes that were given it stopped.

**Cause.** Release builds aborted on any panic. A report is committed before any engine sees it, and every engine is given the same steps.

**Fix.** Builds unwind, and a hook aborts unless the thread is inside `contain` (`engine/src/panics.rs`). Whoever contains a panic drops all that the work could write to:
a job's snapshot and scratch, a whole replica, a fork, the tracker's copy, or the pages since they were last stored. The process remembers the step. Its engines then drop their
proof, apply the step, prove afresh, and call it `too_complex`. [The engine's page](../../docs/engine.md#panics) has each case. The simulation fails on a contained panic too.

**Not taken.** Going on with the same engine after a panic in a search, since the proof has caches that a search fills. A checkpoint before each step would copy pages at every write.
A reason of its own would be a new format.

**Tests.** `crates/hopcheck/tests/cli/panics.rs`, on real processes. A debug build panics at a filter with one of four ids. With a hook that always aborts, one test failed and the other four got no verdict.

**Still open.** A panic in the tables' own writing recurs in each rebuild, so that shard stands still. One that recurs in each sweep, or each look at the pages, holds pages up.
The alert fires in both cases. A stack overflow, or a limit on memory or threads, still ends the process. No test plants a panic in a rewind or a fork.

**Cost.** Unwinding tables in the program. The shard waits for one rebuild. No format changed.
