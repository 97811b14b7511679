# After a restore, some switches were trusted with no resync

- **Found by** a model tester (`upkeep`: `restore-revives-vouch`, `restore-readded-switch`).
- **It showed** as a loop that the gate recorded.
- **Cause.** A vouch in the backup hid every cause. Removed switches weren't marked.
- **Fix.** The first leader after a restore ends every vouch, and marks removed switches too. A refused report of a switch that the network has never had is kept by name, and makes it blind once it is added.
- **Tests.** `fleet/restores.rs`, `cli/blind_causes.rs`.
- **Cost.** A vouch must be given again after a restore.
- **A switch that was first added after the backup** was trusted once its edit was repeated, since the restored log can't tell it from a new one. Now every switch that is added in the week after a restore is blind
  until its resync (`a_switch_that_the_lost_history_may_have_had_is_added_blind`). That costs a really new switch one resync, which can be in the same edit.
- **Left.** A lost edit that is repeated after more than a week. With no end, one restore would alter how switches are added for the rest of the cluster's life.
