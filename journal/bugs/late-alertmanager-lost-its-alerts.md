# An Alertmanager that answered late had its alerts resolved

**Found by** the model tester `operator9` (find 1).

**How it showed.** All disks were lost, and the Alertmanager was out of reach until the switches had resynced. Its alert for 1,500 lost racks was resolved, fired again for the thousand that it named, and ended with 50 still lost.

**Cause.** Lost alerts went on only during the resyncs. Any that was listed later ended at once, even one that was cut short.

**Fix.** A listing with an unknown alert opens that time again, until a sweep has taken the alert in.

**Test.** `an_alertmanager_that_answers_only_after_the_resyncs_keeps_its_alerts_for_a_sweep` in `crates/faults/src/alerts/tests.rs`.

**Cost.** Such an alert that is over ends a sweep and `--after` later.
