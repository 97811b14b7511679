# After a restore, some switches were trusted with no resync

- **Found by** a model tester (`upkeep`: `restore-revives-vouch`, `restore-readded-switch`).
- **It showed** as a loop that the gate recorded.
- **Cause.** A vouch in the backup hid every cause. Removed switches weren't marked.
- **Fix.** The first leader after a restore ends every vouch, and marks removed switches too. A refused report of a switch that the network has never had is kept by name, and makes it blind once it is added.
- **Tests.** `fleet/restores.rs`, `cli/blind_causes.rs`.
- **Cost.** A vouch must be given again after a restore.
- **A switch that was first added after the backup** was trusted once its edit was repeated, since the restored log can't tell it from a new one. Now every switch that is added after a restore is blind
  until its resync (`a_switch_that_the_lost_history_may_have_had_is_added_blind`). That costs a really new switch one resync, which can be in the same edit.
- **That ended after a week at first,** so a lost edit that was repeated later was trusted (`a_switch_that_the_lost_history_had_is_added_blind_however_late`). Nothing tells that from a new switch, so it has no end now.
  Once a cluster has been restored or recovered, each switch that is added needs a resync. An agent begins with one.
