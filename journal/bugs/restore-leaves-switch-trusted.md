# After a restore, some switches were trusted with no resync

- **Found by** a model tester (`upkeep`: `restore-revives-vouch`, `restore-readded-switch`).
- **It showed** as a loop that the gate recorded.
- **Cause.** A vouch in the backup hid every cause. Removed switches weren't marked.
- **Fix.** The first leader after a restore ends every vouch, and marks removed switches too.
- **Tests.** `fleet/restores.rs`.
- **Cost.** A vouch must be given again after a restore.
- **Left.** A switch that was first added after the backup is new to the log when its edit is repeated, and is trusted as any new switch is.
