# An expected withdrawal hid a stopped loop after it was put back

- **Found by** the model tester `klaxon`. A loop paged. An ingress withdrew the prefix with an `expect`, and put it back. A null route stopped the loop, and all was resolved, with the prefix lost everywhere.
- **Cause.** Any switch's expected withdrawal retired the prefix for good.
- **Fix.** A loop keeps the other switches' routes that retired each prefix, and forgets that once all are put back.
- **Test.** `stops::an_expected_withdrawal_at_an_ingress_…` in `tests/tracking/paging`.
- **Cost.** One more field in stored alarms. Deleting such a null route with no `expect` counts as putting it back. What an earlier release retired stays so.
