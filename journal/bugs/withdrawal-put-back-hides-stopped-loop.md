# An expected withdrawal hid a stopped loop after it was put back

- **Found by** the model tester `klaxon`. A loop paged. An ingress withdrew the prefix with an `expect`, and put it back. A null route stopped the loop, and all was resolved, with the prefix lost everywhere.
- **Cause.** Any switch's expected withdrawal retired the prefix for good.
- **Fix.** A loop keeps the other switches' routes that retired each prefix, and forgets that once all are put back.
- **Test.** `stops::an_expected_withdrawal_at_an_ingress_…` in `tests/tracking/paging`.
- **Cost.** One more field in stored alarms. Deleting such a null route with no `expect` counts as putting it back. What an earlier release retired stays so.
- **Three more ways,** found by the model tester `herald`. A resync without the null route didn't count as putting it back, nor did the looping switch's own rollback. And `hear_later_steps` still took it for the excuse of a dead end.
  `alarms/withdrawals.rs` now decides for both readers. The tests follow the first in `stops.rs`.
- **Left.** It stays retired if it is put back only after the loop was stopped (`stops::known_issue_a_withdrawal_…`), since an alarm would have to wait for good after every expected stop.
  The same holds after a restore (`unheard::known_issue_an_expected_withdrawal_…`), where an alert carries only `expect`s, and if the rollback has the same `expect`. No fix was tried for these.
