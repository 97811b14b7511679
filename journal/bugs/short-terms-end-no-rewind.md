# Short terms ended no rewind, so no history was dropped

**Found by** a model developer, by reading, as a third cause of [a backlog that stores no verdict](backlog-stores-no-verdict.md).

**How it showed.** In a test, 3,000 timed changes whose rewind takes two terms were still under review after seven terms. The floor of the history waits for them.

**Cause.** A rewind took every case that was due, and is answered whole. Each new leader asked it again, with more in it.

**Fix.** A leader that inherits reviews begins with the 512 oldest cases of each sort, and takes four times as many after each pass.

**What this doesn't explain.** The lead was that on seed 60207, replicas were still built at position 2 after five minutes. But the promise check sets `rewind_s` to 600, so in such a run
the floor must stand, whatever the reviewer does. A restarted verifier replays the rewind window by design.

**Still open.** Seed 60207 ran once with the fix, as a debug build on five shared cores, at a load of 200 to 600. No answer was wrong, but `OnlyTime` was broken 31 times.
It had over 160 leaders, and the stored position rose only about once a minute. That points at the elections, which we didn't touch.

**Test.** `and_ends_some_of_a_backlog_of_rewinds`, in `crates/cluster/tests/fleet/slow_steps.rs`.

**Cost.** After a failover in a fast timed wave, late findings can take a few more passes, which are at least 200 ms apart.
