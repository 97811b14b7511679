# A total outage hid behind a small, older alert

**Found by** the model tester `pages` (find 2).

**How it showed.** One port paged. A later change cut the whole rack off, and no new alert came.

**Cause.** A sample shared any alert with its root cause and destination.

**Fix.** A later verdict pages by itself if it shows another header, cuts an entry off or breaks an intent.

**Test.** `a_total_outage_pages_beside_a_small_one_with_its_root_cause` in `crates/faults/tests/tracking/paging/later.rs`.

**Cost.** Up to 17 alerts for one root cause and destination. Each lasts until that cause has left the destination.
