# After a restore, an end that the backup owed is dropped (open)

**Found by** the model tester `fixes12` ([find 1](../finds/fixes12/FINDS.md)).

**How it shows.** An outage is partly mended and then ends, while the Alertmanager is out of reach. A backup of that time is restored with all disks lost. The mended rack stays critical until it is waived.

**Cause.** [Our fix for a silence](backups-unsent-end-resolved-a-newer-alert.md) takes a listed alert for another outage if its destinations differ. This Alertmanager had only missed the last update.

**What we tried.** Nothing: it came 30 minutes before the freeze. We kept that fix, since a lost rack that is silent for good is worse. The tester suggests letting `opened` decide alone where it names a step.

**Test.** `journal/finds/fixes12/alerts/backups-end-is-dropped.py`, which is expected to fail.
