# An alert from 0.5.0 ended early once its change had aged out

- **Found by** the model tester `bugler`. 0.5.0 pages for three prefixes. After the upgrade their change ages out, or is lost in a restore. Mending two resolved the alert.
- **Cause.** An earlier build's alarm was examined again only if it had kept its operations, and 0.5.0 keeps none.
- **Fix.** It also is if the ledger still has its step.
- **Test.** `restores::an_earlier_releases_alarm_keeps_its_step_…` in `tests/tracking/paging`.
- **Cost.** One look at each such alarm after the upgrade.
