# A resync for lost reports was trusted too early

- **Found by** a model tester (`notary`: `gate-passes-before-resync` and `resync-on-refused-seq-phantom`).
- **It showed** in two ways. A gated change that waited for a silent switch went on when its resync arrived, was placed ahead of that, and made a loop. And a resync that took a refused report's `seq` confirmed a loop that never existed.
- **Cause.** A timed change vouches for the moment before it. A resync in the place of lost reports doesn't, and only reviews knew that, and only if it skipped numbers.
- **Fix.** The switch is known only up to its last report until the resync has a position, even if it signs off. A resync also leaves a gap if progress had told of its `seq` earlier, or had broken off for longer than a source is waited for. Its stamp says so to later leaders (`Timing::AfterGap`).
- **Tests.** `the_gate_waits_until_a_resync…` and the two after it in `fleet/backlogs.rs`, and three in `crates/truth/tests/time/unknown.rs`.
- **Tried first.** With no mark in the log, a new leader doubted every resync. The model tester `tempo` showed that this missed a real loop (`resync-then-failover-misses-loop`), and that a silent source and a sign-off still got through.
- **A stall before a resync** that lost nothing was doubted too, so a brief loop in it ended as `expired` (the model tester `clerk`). The gateway had a part in that: it merged the stalled progress reports, and sent them after the resync. It now sends the last one from before the resync first (`gateway/src/core/tests/resyncs.rs`, and `a_stall_hides_no_loop_if…` for the leader).
- **The Rust client** merged that report away too, while it couldn't send. It now keeps it with the resync, and sends it first in every call, since a broken one may have lost it (`the_progress_from_before_a_resync_goes_ahead_of_it_in_every_call`, and `cli/stalled_client.rs` on real processes). The Python client queues no progress.
- **The gateway** kept one such report for each switch, and lost it if it had read the progress of a change after the resync before it could send that on. It now keeps one for each of the last 65,536 changes whose progress it merged away, which is as many lines as a core reads ahead, in up to about 6 MB (`nor_if_the_progress_of_later_changes…`).
- **An untimed resync** for a lost report was trusted by its own leader (`clerk`; `or_if_the_resync_has_no_time`), and then still by the next. It now has a mark too (`Timing::UntimedAfterGap`; `nor_does_the_next_leader_take_such_a_one_to_settle_any`).
- **Cost.** A new value in stamps, in the log and on the wire.
- **Left.** If the sender itself drops that progress report, as `clerk`'s collector does, the loop is only suspected, and `watch` says `expired`. The service can't mend that: the expected failure and `even_if_no_progress_report_has_told_of_that` give it the same trace, and the loop is real in one and a phantom in the other. Equal tables don't tell either, since the lost reports may have undone each other.
