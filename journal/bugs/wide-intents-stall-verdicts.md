# Intents that name no VRF held up verdicts for minutes

**Found by** the model tester `audits`.

**How it showed.** With 6,000 intents, 6,000 leaves and 1,000 nearly empty VRFs, a safe change had no verdict after 90 s.

**Cause.** Each intent's range looked each switch up in each VRF and family.

**Fix.** The routes of the VRFs that few switches have are merged into one list, so they cost what their routes do.

**Not taken.** Making a few ranges for each step. An intent with no range is searched everywhere, so ordinary steps would be `too_complex` meanwhile.

**Tests.** In `crates/compare/tests/bulk.rs`: `intents_for_all_of_many_vrfs_are_set`.

**Cost.** None. Setting intents still holds up the shard for their number times the switches that their packets can reach.
