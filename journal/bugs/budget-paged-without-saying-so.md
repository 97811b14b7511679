# A page that a budget had caused didn't say so

**Found by** model developers of 0.7.0 (K26 to K28).

**How it showed.** An expected fault of very many prefixes went on paging after an overlapping mistake was mended.

**Cause.** The history no longer reached back to the mistake, or the visits ran out that tell it from a newer or older fault.

**Fix.** The page stays, and `HopcheckUnchecked` says that a page may be needless. `Sweep` has a new JSON field `has_lost_a_lapse`, which 0.7.0 passes over.

**Test.** `until_it_is_a_warning_says_that_its_page_may_be_needless` and the test after it in `crates/faults/tests/tracking/paging/lapses.rs`. The bound for older faults has none, since reaching it takes a minute.

**Cost.** The warning ends 15 minutes after the last sweep that met a bound, even if the page goes on.
