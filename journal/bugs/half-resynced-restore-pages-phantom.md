# A mix of restored and present tables paged

**Found by** the model tester `operator1`.

**How it showed.** A loop between a resynced switch and one with the backup's tables paged. So did a fault of the backup, if alerts were turned on after the restore.

**Cause.** Only faults that were opened before the restore were held, and only while alerts had been on.

**Fix.** A new alert is held while its loop goes round a switch that has yet to resync, or such a switch loses the packet. Alerts that are off no longer end the wait. Holding for every switch on the witness's path was rejected: one entry switch that is down for days would silence an outage that the others suffer too. So a stale route into a resynced dead end still pages, by reading.

**Test.** `a_new_fault_at_a_switch_that_has_the_backups_tables_waits_for_its_resync` and `a_fault_of_the_backup_is_held_although_alerts_were_off_then` in `faults/src/alerts/tests.rs`.

**Cost.** Such a fault, if real, pages only after that resync. Its switch pages as blind meanwhile.
