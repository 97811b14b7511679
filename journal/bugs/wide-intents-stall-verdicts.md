# Intents that name no VRF held up verdicts for minutes

**Found by** the model tester `audits`.

**How it showed.** With 6,000 intents, 6,000 leaves and 1,000 nearly empty VRFs, a safe change had no verdict after 90 s.

**Cause.** Each intent's range looked each switch up in each VRF and family.

**Fix.** The routes of the VRFs that few switches have are merged into one list, so they cost what their routes do.

**Not taken.** Making a few ranges for each step. An intent with no range is searched everywhere, so ordinary steps would be `too_complex` meanwhile.

**Tests.** In `crates/compare/tests/bulk.rs`: `intents_for_all_of_many_vrfs_are_set`.

**What was left.** Setting intents held up the shard for their number times the switches that their packets can reach: 59 s for one on each of 6,000 racks, in a release build on busy cores.
Intents that differ only in `from` now share a range, once a path has come into it. No path leaves a range, so the union is still one. Only a range that clears its intent is shared, so none is searched more for it.
`an_intent_for_each_rack_takes_work_in_proportion_to_the_racks` counts the next hops, and `intents_that_differ_only_in_their_starts_get_the_same_answers` has the from-scratch checker judge.

**Still open.** Thousands of intents that each have another match, and whose packets all go everywhere, still cost that product, outside every budget. With one for each rack's prefix, 6,000 take under a second.

**Cost.** None is known.
