# A later outage hid behind a wide alert

**Found by** the model tester `pages` (find 22).

**How it showed.** Its witness was mended at once, and the rest neither paged nor was named.

**Cause.** Growth was sought only in a root cause's list, which is cut short.

**Fix.** For such a cause, the destinations of the last 16 harmful steps are each audited apart, and the older ones' together.

**Test.** `one_whose_witness_is_mended_pages_beside_a_wide_alert` in `crates/faults/tests/tracking/paging/later.rs`.

**Cost.** Up to 17 narrow audits in a sweep, while a wide fault stands.
