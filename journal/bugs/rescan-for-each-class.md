# Many `expect`s, or a resync under `spread`, take quadratic time

**Found by** the model tester `engine` (`many-expects`, `spread-resync`).

**How it showed.** A change with 50,000 `expect` entries, or a resync of 400,000 routes under a `spread` intent, held its shards for minutes.

**Cause.** Each class went through all of the step's expectations, and each area through all of its route edits.

**Fix.** Expectations are indexed by prefix once for a search (`judge/expectations.rs`), also for intents and for weighing. Edits are found by bisection.

**Tests.** `a_change_may_expect_a_fault_for_each_of_its_routes` and `a_full_table_is_judged_under_a_spread_intent` in `compare/tests/bounds.rs`.

**Cost.** None. Entries whose `dst` has a scattered mask are still tried for every class under its leading bits.
