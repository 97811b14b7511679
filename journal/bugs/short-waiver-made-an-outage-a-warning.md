# After its own waiver, an outage came back as a warning

**Found by** the model tester `operator6` (find 8).

**How it showed.** A filter cut a rack off, which was critical. Just its prefix was waived, and after that it was a `warning`.

**Cause.** The waiver retires the debt, which was all that said that the rack had worked.

**Fix.** What a waiver retires while a rule still leads to it goes on counting as a loss behind a deny does: until no loss is left, or its routes go.

**Test.** `so_it_is_after_its_own_waiver_which_still_retires_it` in `crates/faults/tests/tracking/paging/drains.rs`.

**Cost.** None.
