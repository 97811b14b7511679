# An alert lost its end to another with its root cause

**Found by** the model tester `pages`.

**How it showed.** While Alertmanager was out of reach, a critical alert ended and a warning with its root cause began. The first fired for 30 days.

**Cause.** What a webhook is owed was kept by fingerprint, which leaves out the severity. A restore dropped a lost alert likewise, if the backup had its fingerprint.

**Fix.** News replaces only an end with the very same labels. Any other moves to a key of its own, and is posted first. After a restore the later alert goes on, and the other ends.

**Test.** `an_end_is_still_owed_when_its_root_cause_fires_with_another_severity` and `a_lost_alert_gets_its_end_although_the_backup_has_its_root_cause_with_other_labels` in `faults/src/alerts/tests.rs`.

**Cost.** None.
