# After a restore, the alert of a prefix that the backup lacks was resolved

- **Found by** the model tester `sirens` (`restore-forgets-newer-prefix`).
- **How it showed.** A prefix was added after the backup, and then lost everywhere. After the restore and all resyncs its alert was resolved, with a `closed` annotation, although it was still lost.
- **Cause.** `alerts/restore.rs` ended the lost alerts without trying them. The restored log never saw the prefix delivered, so no verdict or audit had it.
- **Fix.** An alert carries up to eight witnesses, on the log nodes' disks and in an Alertmanager. Before lost alerts end, `alarms/orphans.rs` makes an alarm of each witness that is still cut off and that nothing else tells of.
- **Tests.** `webhooks::a_lost_prefix_that_the_backup_lacks_…` and `webhooks::so_it_has_a_lost_prefix_that_no_disk_knows_of`.
- **Cost.** The annotation `witnesses` in posts to an Alertmanager.
- **Left.** The lost change can't be taken back, so if it lost several new prefixes and its witness is mended, the alert ends. Alerts that 73f5a3c6 stored have no witnesses until a leader has updated them.
