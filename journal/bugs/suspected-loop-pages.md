# A loop that was only suspected paged

**Found by** the model tester `time` (find 2).

**How it showed.** One switch's reports were 25 s late, and a loop that never existed fired as critical.

**Cause.** A phantom was assumed not to last, but it lasts as long as its switch is stale.

**Fix.** A sample whose verdict only suspected it waits until the other switches on that witness are known past its beginning. Their `HopcheckBlindSpot` names it under `suspected`.

**Test.** `a_suspected_loop_pages_once_the_switches_on_it_are_known_past_its_beginning` in `crates/faults/tests/tracking/paging/sight.rs`.

**Cost.** Such a page is a round later, or 3 s after a failover.
