# A gNMI backlog was vouched for before it was read

**Found by** the model tester `connect1`.

**How it showed.** After an outage of 30 s the record was 7 to 13 s old, no switch was blind, and the gate passed a real loop.

**Cause.** A pause of 1 ms was taken for the backlog's end, but flow control makes such pauses.

**Fix.** After a notification that was read later than `gnmi_delay_ms`, the stream must stay silent until a probe that was sent half that time later is answered.

**Tests.** `a_backlog_that_comes_in_bursts_is_not_vouched_for` in `crates/hopcheck/tests/cli/proxy`.

**Cost.** A switch whose clock is slow by over `gnmi_delay_ms` is stale while it keeps changing.
