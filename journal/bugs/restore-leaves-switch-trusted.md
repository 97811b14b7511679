# After a restore, some switches were trusted with no resync

- **Found by** a model tester (`upkeep`: `restore-revives-vouch`, `restore-readded-switch`).
- **It showed** as a loop that the gate recorded.
- **Cause.** A vouch in the backup hid every cause. Removed switches weren't marked.
- **Fix.** The first leader after a restore ends every vouch, and marks removed switches too. A refused report of a switch that the network has never had is kept by name, and makes it blind once it is added.
- **Tests.** `fleet/restores.rs`, `cli/blind_causes.rs`.
- **Cost.** A vouch must be given again after a restore.
- **Left.** A switch that was first added after the backup, and that sends nothing between the restore and the repeat of its edit, is new to the log, and is trusted as any new switch is.
