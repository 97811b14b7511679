# Intents that were set on an empty base lost the base, came back, or ended blind spots

- **Found by** model testers (`record`: `first-intents-set-twice`; `upkeep`: `restore-intents-end-blind`, and a lead on failovers).
- **It showed** as an older set replacing a newer one, and as a clean audit right after a restore.
- **Cause.** They were three entries, which a failover could part. Only the latest attempt was known. And they told the blind spots that a new base had come.
- **Fix.** One entry has them all, and the attempt. Only a real load ends the blindness of a restore.
- **Tests.** `fleet/early_intents.rs`, `fleet/restores.rs`.
- **Cost.** None beyond that of [loads](replaced-load-wipes-base.md).
