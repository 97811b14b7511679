# An older gNMI notification overwrote the first reading

**Found by** the model tester `proxy3`.

**How it showed.** The record kept the older route, and the gate found a loop that was not there.

**Cause.** The first reading was applied as it came, and its timestamps were forgotten.

**Fix.** Such a notification makes the proxy subscribe afresh, since only another reading tells which of the two is right. That isn't done twice in a row, or a busy switch would never be read, so the second subscription takes such notifications for news. A third reading, beside it, then checks just what they wrote. If it differs, and no newer notification explains that within twice `gnmi_delay_ms`, the proxy subscribes afresh.
**Left:** until then the record has the older value. Progress reports don't vouch for it, but the switch's further changes do.
We first put the reading in the order of timestamps too, and resynced `gnmi_delay_ms` later. The model tester `time5` showed that this hid loops in that time, and kept an old route where a switch stamps its reading as it sends it.

**Test.** `an_older_notification_does_not_overwrite_the_first_reading`, `nor_does_it_stay_in_place_of_the_second`, and the two others about the first reading, in `crates/hopcheck/tests/cli/proxy`.

**Cost.** A busy switch is read three times at a start.
