# A null route ends the alert of a loop that had aged out before an upgrade from 0.5.0 (open)

- **Found by** the model tester `keeper`. Likewise, putting back the shown prefix of two ends their alert.
- **Cause.** That release's alarms keep nothing of their steps, and the ledger has dropped those. Alarms of later releases are right.
- **Why it stays.** Nothing stored says which other prefixes the step lost, or whether the looping one was ever delivered. To page anyway would page for good for each loop of unused addresses that a null route rightly stops. No fix was run.
- **Test.** `loops::known_issue_a_null_route_ends_the_alert_of_a_loop_that_had_aged_out_…` in `tests/tracking/paging`.
