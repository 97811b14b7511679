# A pending repair paged for a mistake that was mended

**Found by** the model tester `fixes11` (find 4). Commit e6066d51 caused it.

**How it showed.** A null route was set by mistake and mended in time. It was then set with an `expect`, and its removal was gated. A critical page fired for the mistake.

**Cause.** A sample that a sweep had listed fired if its finding stood without the pending changes. Nothing checked that this was still the same finding.

**Fix.** Before it fires, its finding is followed from the last sweep that listed it up to its repair (`pages/repairs.rs`). It is dropped if that had a break, and a step since may have expected it.

**Test.** `a_mended_mistake_does_not_page_for_the_pending_repair_of_an_expected_loss` in `crates/faults/tests/tracking/paging/uninstalled.rs`.

**Cost.** One more replay of one header for each such sample. If the second loss is a mistake too, it pages with the age of the first.
