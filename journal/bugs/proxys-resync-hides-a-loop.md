# A proxy's resync hid a loop, with no `unchecked` line

**Found by** the model tester `connect6` (find 3).

**How it showed.** In an outage, after 1,000 writes or a restart of the proxy, a loop was written and mended. `watch` had only `safe`.

**Cause.** One untimed resync stood for all unreported writes, and nothing marked their time.

**Fix.** The proxy notes from when it may have missed a state: a write that it couldn't report, a refused report, or its own start after an earlier proxy. For a gNMI switch it is any later subscription, and states that were coalesced or merged into a resync. Until the record is complete again, each resync skips a number, and is followed by an empty report with that time. The cluster takes that for a gap, and calls it `unchecked`. If that report is refused, the next resync has another.
An agent's way, an unmodelled rule for the span, was rejected. It can't go ahead of the resync while reports are held, and behind it, its end would find the resync's expected faults anew.

**Test.** `the_time_that_a_resync_stands_for_is_unchecked`, and `skipped_states_leave_a_gap_…`, which now demands the line, in `crates/hopcheck/tests/cli/proxy`.

**Cost.** One more report, and an `unchecked` line, for each observed switch at each restart of its proxy.
