# A late post left a mended fault firing

**Found by** the model tester `connect1`.

**How it showed.** A deposed leader's post reached Alertmanager after the alert's end, and the leader changed again within the minute.

**Cause.** Ends were repeated only from the leader's memory.

**Fix.** The outbox stores each webhook's latest 1,000 ends of the last 15 minutes. A restore drops them, since they may have fired again. Ending whatever Alertmanager lists and the outbox lacks was considered, and not tried: after a restore it could end real alerts.

**Test.** `the_next_leader_ends_what_a_late_post_has_revived_but_a_backup_does_not` in `faults/src/alerts/tests.rs`.

**Cost.** A larger outbox after a storm. A post that is over 15 minutes late still stays.
