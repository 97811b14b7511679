# A refused change was recorded around a raise of the format

**Found by** the model tester `operator4` (2 and 3). A fix of the first session caused it.

**How it showed.** A client was told that its change was refused, and a paused gateway's copy was then recorded. Either a gateway had just started in a cluster of format 1, or the format was raised in between.

**Cause.** Gateways numbered a line in one way in format 1, and in another in format 2. They don't all hear of the format at once, and a copy can come at any time.

**Fix.** Gateways have one way again, which is 0.7.0's. The leader tells lines with one number apart by their switch and `seq`, in `leader/copies.rs`. It heeds refusals under both numbers, and the format only says which it stores.

**Tried.** Starting a gateway in the oldest format only mirrors the bug in new clusters.

**Tests.** `a_refusal_holds_for_a_copy_whichever_format_each_leader_has_heard_of` and `a_line_is_numbered_as_gateways_of_every_release_do`.

**Cost.** The leader reads each report's outline twice, and hashes its switch's name. Gateways no longer hash its text.
