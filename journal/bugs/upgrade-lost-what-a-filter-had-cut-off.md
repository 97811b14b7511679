# An upgrade forgot that a rack which a filter cut off had worked

**Found by** the model tester `operator6` (finds 6 and 7).

**How it showed.** The filter came under 0.7.0. If it was waived, the outage was only a `warning` afterwards. If it paged, withdrawing the rack ended the page.

**Cause.** 0.7.0 made no debt for what a filter or a rewrite lost, and this release counts on one from the step that ended the delivery.

**Fix.** Debts say whether their sweep asked the engine, in a new JSON field `is_exact` that 0.7.0 drops. If not, the critical alerts that show a delivery become debts. And as in 0.7.0, a warning is made critical by its step's verdict, but now only if that lists its address and the step didn't expect it. The sample remembers that in the JSON field `has_worked`, so that it doesn't give way to a warning again. Letting only dead ends give way was tried first, and failed two of the judge's seeds.

**Test.** `and_after_a_waiver_that_outlasts_an_upgrade` and `one_that_paged_before_an_upgrade_is_owed_after_it` in `crates/faults/tests/tracking/paging/drains.rs`.

**Cost.** A rack that was cut off under a waiver before the upgrade has no debt. It only warns if its verdict is gone or shows another prefix, and is silent if it is then withdrawn everywhere.
