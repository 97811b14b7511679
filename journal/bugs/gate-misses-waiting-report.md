# The gate didn't see a timed report that waited for its turn

**Found by** the model tester `connect6`, through the proxy. [That fix](observed-write-unseen-by-gate.md) covered only the proxy's own reports.

**How it showed.** A switch reported a route, and the leader kept the report until slower switches had got past its time. A gated change that loops with it was recorded meanwhile, as `safe`. On real processes, 8 of 10 passed, and none does now.

**Cause.** The gate judges what has a position. A switch whose report waits for its turn isn't stale, so nothing stood in the way.

**Fix.** A question's moment is after every timed report that has come. A candidate or dry run waits while any report from before its moment is in the schedule. Later reports don't count, so a stream of them can't prolong the wait.
It ends after twice the longest wait in any case: by then such a report has made its switch stale, and the blind spots take over. The wait comes before the line, since a reservation would keep those very reports off.

**Not chosen.** Waiting only for reports that overlap. That needs an index of all that wait, and the rules about rewrites a second time.
Waiting for the watermark would also cover reports that are on their way, but would hold the gate for every silent source. Such a report is judged after the change, like one that is made a moment later.

**Test.** `the_gate_sees_a_report_that_waits_for_its_turn` in `fleet/untimed.rs`, seen to fail. The next one bounds the wait under a stream of reports, also from fast clocks.
`so_is_one_that_was_waiting_for_its_turn…` in `fleet/pending.rs` demanded the old order. Its report is now held up on its way, with the same assertions.

**Cost.** While timed reports flow, each gated change and dry run waits for the slowest source that isn't stale. That is 155 ms at most with the default settings.
On four switches with a report every 5 ms, the median gated change took 20 ms where it had taken 14 (one run each, debug builds, a busy machine). It wasn't measured at full size.
