# An end that the backup owed resolved a newer alert

**Found by** the model tester `operator9` (find 7).

**How it showed.** A backup was made while the Alertmanager was owed an end. Later another rack was lost, and paged with the same labels. All disks were lost. The restored cluster posted the old end, and the rack was silent for good.

**Cause.** The sender posted what it owed before it asked the Alertmanager what fires. An alert that the backup had firing, and that ended after the resyncs, could do the same to one that answered late.

**Fix.** It asks first. An owed end is dropped if the listed alert with its labels blames another step or has other destinations. If they agree, the end is posted and the alert isn't taken over.
Asking first alone would have left the end owed, and would have revived an outage that was really over.

**Left open,** by reading and with no test: while a listing is refused, what fires is posted, and so are ends after 30 s. Either can hit a lost alert with its labels. A plain receiver can't be asked, so it gets the old end, and hears of the newer alert again at the next repeat if a disk knows of it.

**Test.** `an_end_that_the_backup_owes_leaves_a_newer_alert_with_its_labels_firing` in `crates/hopcheck/tests/cli/webhooks.rs`, and `an_end_that_the_backup_owes_resolves_its_own_outage_and_no_later_one` in `crates/faults/src/alerts/tests.rs`.

**Cost.** The first post after a restore waits for one listing.
