# A proxy's resync hid a loop, with no `unchecked` line

**Found by** the model tester `connect6` (find 3).

**How it showed.** In an outage, after 1,000 writes or a restart of the proxy, a loop was written and mended. `watch` had only `safe`.

**Cause.** One untimed resync stood for all unreported writes, and nothing marked their time.

**Fix.** The proxy notes from when it may have missed a state: a write that it couldn't report, a refused report, or its own start after an earlier proxy. Until the record is complete again, each resync skips a number, and is followed by an empty report with that time. The cluster takes that for a gap, and calls it `unchecked`. If that report is refused, the next resync has another.
An agent's way, an unmodelled rule for the span, was rejected. It can't go ahead of the resync while reports are held, and behind it, its end would find the resync's expected faults anew.

**Test.** `the_time_that_a_resync_stands_for_is_unchecked` in `crates/hopcheck/tests/cli/proxy`.

**Cost.** One more report, and an `unchecked` line, for each observed switch at each restart of its proxy.

**Still open for gNMI.** The same mark was sent for such a switch, dated at its horizon, and CI's test of it failed. It then hung in 9 runs of 12.
By reading, the untimed resync is dated at the watermark, which is that same horizon whenever this switch is the slowest source. So the mark isn't earlier, and gets no line.
We took that part out, and the test is again as it was before the session. The leader should probably give the line itself, for a resync that ends a gap.
