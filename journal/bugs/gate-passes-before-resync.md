# A resync for lost reports was trusted too early

- **Found by** a model tester (`notary`: `gate-passes-before-resync` and `resync-on-refused-seq-phantom`).
- **It showed** in two ways. A gated change that waited for a silent switch went on when its resync arrived, was placed ahead of that, and made a loop. And a resync that took a refused report's `seq` confirmed a loop that never existed.
- **Cause.** A timed change vouches for the moment before it. A resync in the place of lost reports doesn't, and only reviews knew that, and only if it skipped numbers.
- **Fix.** The switch is known only up to its last report until the resync has a position, even if it signs off. A resync also leaves a gap if progress had told of its `seq` earlier, or had broken off for longer than a source is waited for. Its stamp says so to later leaders (`Timing::AfterGap`).
- **Tests.** `the_gate_waits_until_a_resync…` and the two after it in `fleet/backlogs.rs`, and three in `crates/truth/tests/time/unknown.rs`.
- **Tried first.** With no mark in the log, a new leader doubted every resync. The model tester `tempo` showed that this missed a real loop (`resync-then-failover-misses-loop`), and that a silent source and a sign-off still got through.
- **Cost.** A source that stalls, loses nothing and then resyncs is doubted for the stall: those alarms expire, and an audit follows. So a brief loop in that time is missed, as the model tester `clerk` showed. Merged progress reports look the same with a lost report and without, so it is that or the phantom. It is an expected failure.
- **Left.** An untimed resync that takes a lost report's `seq` has no mark, so the next leader trusts it. That is an expected failure too. Its own leader did too, until `clerk` found that (`or_if_the_resync_has_no_time`).
