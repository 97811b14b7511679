# An Alertmanager that was newer than the backup was never asked

**Found by** the model tester `operator6`.

**How it showed.** All disks were lost, and the setting was repeated after the restore. A mended fault's alert stayed for 30 days, and a lost prefix was forgotten.

**Cause.** Only the backup's webhooks were asked for their alerts.

**Fix.** A log that has ever been restored asks each Alertmanager that is added.

**Test.** `an_alertmanager_that_is_set_after_a_restore_is_asked_what_it_has` in `faults/src/alerts/tests.rs`.

**Cost.** One more request. If it is added after the resyncs, a lost prefix's alert is resolved, and pages anew after the next sweep.
