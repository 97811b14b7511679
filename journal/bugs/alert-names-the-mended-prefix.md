# An alert named only a prefix that worked again

- **Found by** the model tester `keeper`. One change lost two prefixes, and the shown one was put back.
- **Cause.** The alarm moved to another witness, and its alert stayed as it was.
- **Fix.** An alert that names what none of its alarms stands for names their witnesses instead. It is posted again if all its names are new.
- **Test.** `outages::an_alert_names_what_is_still_lost_…` in `tests/tracking/paging`.
- **Cost.** One more post of a firing alert each time. Its `blame` stays that of the first witness.
