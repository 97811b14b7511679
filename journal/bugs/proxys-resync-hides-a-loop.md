# A proxy's resync hid a loop, with no `unchecked` line

**Found by** the model testers `connect6` (find 3) and `fixes8` (find 2).

**How it showed.** In an outage, after 1,000 writes or a restart of the proxy, a loop was written and mended. `watch` had only `safe`. So it had for a gNMI switch's coalesced or missed states.

**Cause.** One untimed resync stood for all unreported states. It left a gap, but only suspicions look at those.

**Fix.** The leader calls a source's untimed resync `unchecked` if it skips numbers or ends a silence, unless it is its switch's first change. A new leader finds that again in the log and the stored gaps. A skip leaves a gap even if the resync is dated at its source's last progress.
The proxy skips a number whenever it may have missed a state: after a write that it couldn't report, a refused report, or an earlier proxy, in either mode.
No audit follows, since the resync's verdict is about all that stands, and an audit would find its expected faults anew.

**Tried first.** The proxy sent an empty report after the resync, dated earlier, which the leader called `unchecked`. A new proxy could date that only at its own start, which was within the clock error of the resync. For gNMI it was dated at the watermark, like the resync, so it worked only by chance.
An agent's way, an unmodelled rule for the span, can't go ahead of the resync while reports are held.

**Tests.** `the_time_that_a_resync_stands_for_is_unchecked`, `so_is_that_of_the_writes_which_a_proxy_has_taken_to_its_grave` and `skipped_states_leave_a_gap_…` in `crates/hopcheck/tests/cli/proxy`.

**Cost.** An `unchecked` line for each switch at each restart of its proxy, even if both enforced, and at each new gNMI subscription. Other sources' untimed resyncs get one too. A leader of an earlier release gives none.
