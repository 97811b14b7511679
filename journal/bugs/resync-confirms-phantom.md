# A resync that skipped reports confirmed a phantom

**Found by** the model tester `time`.

**How it showed.** A switch lost three reports and came back with a resync. A suspicion from that time became a late finding, for a loop that never existed.

**Cause.** The resync counted as progress up to its own time, so the old tables were taken to have held until then.

**Fix.** The sequencer notes the gap, from the switch's last report to the resync. In it the switch bears on witnesses as a stale one does. A suspicion that rests on it ends as `expired`, and is audited.

**Test.** `a_resync_that_skips_reports_settles_no_suspicion` in `crates/truth/tests/time/unknown.rs`, and the random traces of `mixed.rs`.

**Cost.** A new field in the leader's questions. Gaps aren't stored: a new leader takes one to begin at the switch's last change.

**Left: no fix is possible in the service.** A source that stalls, loses nothing and then resyncs hides a loop of that time, if its progress from before the resync is dropped on the way.
`known_issue_a_stall_that_lost_nothing_hides_no_loop_before_a_resync` demands a late finding, and `even_if_no_progress_report_has_told_of_that` forbids one. Both run the same trace, `resynced("out")` with `seq` 1.
They differ only in whether the switch made a change that it never sent. The service says `expired`, and audits. Only the sender knows more, and its progress says so if it comes first.
