# An outage was silenced once its change had aged out

- **Found by** the model testers `ledger` (`old-outage-silenced-by-narrow-waiver`) and `upkeep` (`retention-resolves-alert`, `retention-failover-forgets-waived`).
- **How it showed.** One change lost two prefixes everywhere, and retention dropped it. Mending or waiving one prefix resolved the alert for both. A waived outage
  never paged if its change aged out and the leader changed.
- **Cause.** A retrial needed the step and the cut before it, and no audit lists a prefix that is lost everywhere. A waived alarm was no reason to store the alarms.
- **Fix.** An alarm keeps what takes its step back (`Kept`), and the latest cut less that stands in for the cut before. Waived alarms are stored.
- **Tests.** In `faults/tests/tracking/paging/cases.rs`: `a_change_that_has_aged_out…` and `a_waived_change_that_has_aged_out…`.
- **Cost.** The stored alarms grow by up to 50,000 operations, and are stored more often under waivers. An alarm past that number, or one that 0.5.0 stored and that
  isn't examined again before its step ages out, keeps nothing.
