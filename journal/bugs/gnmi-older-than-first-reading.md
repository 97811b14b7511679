# An older gNMI notification overwrote the first reading

**Found by** the model tester `proxy3`.

**How it showed.** The record kept the older route, and the gate found a loop that was not there.

**Cause.** The first reading was applied as it came, and its timestamps were forgotten.

**Fix.** Such a notification makes the proxy subscribe afresh, since only another reading tells which of the two is right. That isn't done twice in a row, or a busy switch would never be read, so a third reading, beside the second subscription, checks just what such notifications wrote. The switch's reports wait for that. If it differs, and no newer notification explains that within twice `gnmi_delay_ms`, the proxy subscribes afresh.
If a notification replaces such a write first, nothing can tell whether the switch had it. A resync then stands for that time, and is `unchecked`.
At first they were reported at once, so the record had the older value until the reading had contradicted it.
We first put the reading in the order of timestamps too, and resynced `gnmi_delay_ms` later. The model tester `time5` showed that this hid loops in that time, and kept an old route where a switch stamps its reading as it sends it.

**Test.** `an_older_notification_does_not_overwrite_the_first_reading`, `nor_does_it_stay_in_place_of_the_second`, and the two others about the first reading, in `crates/hopcheck/tests/cli/proxy`.

**Cost.** A busy switch is read three times at a start, and its first few seconds may be `unchecked`.
