# After a restore, another outage with the same root cause took a lost alert's place

**Found by** the model tester `operator6`.

**How it showed.** "leaf1 has no route" had fired since the backup for one prefix. The backup's alert for another, or a phantom of half-resynced tables, replaced its words, and resolved it before leaf1 had resynced.

**Cause.** An equal fingerprint was taken for the same outage, which lifted the hold.

**Fix.** It is the same outage only if it names the same destinations. Any other waits behind the lost alert for as long as it would be held by itself, and for a sweep after that.

**Test.** `a_lost_alert_gives_way_to_a_namesake_only_once_that_rests_on_present_tables` in `faults/src/alerts/tests.rs`.

**Cost.** Until then the alert keeps its old words, and neither a repair nor a waiver ends it.
