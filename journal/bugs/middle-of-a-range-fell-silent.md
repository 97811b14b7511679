# A mistake beside an expected break fell silent once its range's ends were mended

**Found by** a model developer of the second session, by reading.

**How it showed.** An intent was broken on purpose. A filter denied ports 80 to 90 by mistake, and was narrowed to 84 to 86. The alert ended.

**Cause.** Sweeps follow a verdict's witness and the ends of its filters' ranges. With those mended, the whole class was accepted again.

**Fix.** If all of the class's headers broke the intent alike before the mistake, the acceptance waits until the engine says that they do again.

**Test.** `so_does_the_middle_of_a_range_whose_ends_are_mended` in `crates/faults/tests/tracking/paging/expects.rs`.

**Cost.** None beyond the walk for each broken intent. Loops and black holes have no such check: see [what is left](../pages-that-stay-wrong.md).
