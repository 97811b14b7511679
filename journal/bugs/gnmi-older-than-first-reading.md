# An older gNMI notification overwrote the first reading

**Found by** the model tester `proxy3`.

**How it showed.** The record kept the older route, and the gate found a loop that was not there.

**Cause.** The first reading was applied as it came, and its timestamps were forgotten.

**Fix.** It is held and ordered like any notification, and the resync waits for `gnmi_delay_ms` after `sync_response`. An older notification does not end the subscription: a busy switch that stamps its first reading with the time of collection always has some.

**Test.** `an_older_notification_does_not_overwrite_the_first_reading` in `crates/hopcheck/tests/cli/proxy`.

**Cost.** Each subscription takes `gnmi_delay_ms` longer to be trusted.
