# A resync for lost reports was trusted too early

- **Found by** a model tester (`notary`: `gate-passes-before-resync` and `resync-on-refused-seq-phantom`).
- **It showed** in two ways. A gated change that waited for a silent switch went on when its resync arrived, was placed ahead of that, and made a loop. And a resync that took a refused report's `seq` confirmed a loop that never existed.
- **Cause.** A timed change vouches for the moment before it. A resync in the place of lost reports doesn't, and only reviews knew that, and only if it skipped numbers.
- **Fix.** The switch is known only up to its last report until the resync has a position. A resync also leaves a gap if a progress report had told of its `seq` earlier, or may have told another leader.
- **Tests.** `the_gate_waits_until_a_resync…` in `fleet/backlogs.rs`, and `nor_does_one_that_takes_the_seq_of_a_lost_report_settle_any` in `crates/truth/tests/time/unknown.rs`.
- **Not chosen.** A gap for every resync, which would cost a prompt source its late findings. A mark in the stamp, which is a stored format.
- **Cost.** The log doesn't say which resyncs replaced a report. So a new leader doubts a source between its last change and any resync in the rewind window: those alarms expire, and an audit follows.
