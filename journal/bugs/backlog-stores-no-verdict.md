# In a backlog, leader after leader stored no verdict

**Found by** the model that ran the release's fault check, on seed 60207. The model tester `stalls` and the design review each named a cause.

**How it showed.** 41 leaders in turn took over at the same stored position, for minutes. In small: 113 changes of 0.35 s each were never answered if the
verifier restarted every 10 s.

**Causes.** Both are real, and each has a test that failed.

1. The pool always served the job that had had least time. So like jobs all ended last, a stream of short ones starved a long one, and a restart lost everything.
2. All the alarms that were ready were weighed in one question, which is answered whole. Each new leader asked it again, with more in it.

**Fix.** Once the others have had 100 ms of each core, a class's oldest job gets half of its time. A leader's first questions have the 64 oldest alarms,
and later ones grow with what it has ruled on.

**Tests.** In `crates/pool/src/schedule.rs`, and `each_short_term_stores_some_of_a_backlog_that_must_be_weighed` in `crates/cluster/tests/fleet/slow_steps.rs`.

**Cost.** In a backlog, short steps have half of the pool. A burst of alarms takes a few more questions, each of which takes the history back.

**Still open.** Seed 60207 ran once after the fix, for 300 s on four cores that other tests were using. No answer was wrong, and the stored position never stood for
more than about a minute while the faults lasted. But `OnlyTime` was broken: a gated change and an audit still waited long after the last fault.

That run showed a third cause. After five minutes, restarted verifiers still built their replicas at position 2, and so had 200,000 steps to go through before their
next kill. The reviewer's floor had never moved. By reading, it waits for the oldest open rewind, which each new leader begins again.
[That is mended](short-terms-end-no-rewind.md), but the run's rewind window of ten minutes is enough to explain the floor. We didn't get to the review's back-off of elections after short terms.
