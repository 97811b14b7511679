# After a restore, an older prefix took the alert of a newer one

- **Found by** the model tester `bells`.
- **It showed** when a switch had lost a prefix that was newer than the backup, and an older one. Once the older was mended, nothing fired.
- **Cause.** The resync's alarm had the lost alert's labels, and replaced it with its witnesses, before those were taken over.
- **Fix.** If no audit lists the cause, and the lost alert has a witness that the new one doesn't name, the new one fires apart.
- **Test.** `tests/tracking/paging/restores.rs`.
- **Cost.** If the resync shows another prefix of the same outage than the first verdict did, that pages a second time.
