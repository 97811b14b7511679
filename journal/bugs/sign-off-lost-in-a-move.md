# A stream that had changed gateways left its switch a stale source for good

- **Found by** the promise check on a starved machine, which ended with `settling never ended` and `tardy` stale.
- **Cause:** a gateway signs off the switches of its own call's timed changes. A client that moved after their verdicts had nothing to send again, so the next gateway knew of none.
- **Fix:** the Rust client tells each new call the last `seq` of each such switch, as a sign-off with the least time there is. The gateway then treats the switch as one of that call's. A gateway of 73f5a3c6 takes it for a plain sign-off.
- **Test:** `a_stream_signs_its_switches_off_although_their_gateway_has_died`.
- **Rejected:** sending the last line again. After a restore that would record it anew.
- **Cost:** each recorded line is searched for `time_us`. Such a stream with no deadline waits out an outage at its end.
- **It came back once.** A squash onto a newer main undid the fix, its test and five commits of the checks (1bfee210), and the promise check failed in the same way. `tardy`'s last two sessions each ended across a failover. The record doesn't show their moves.
- **Left:** the Python client doesn't do this.
