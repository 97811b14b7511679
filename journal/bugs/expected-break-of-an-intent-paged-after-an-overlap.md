# An expected break of an intent paged after an overlapping outage

**Found by** the random judge of `paging/judge.rs` (seeds 147 and 324), traced by a model developer.

**How it showed.** The mistake was mended, and the alert went on.

**Cause.** In 147 the break was for one port. A witness for another port ended the acceptance of the whole class. In 324 the expected change added to an older break, and an intent has one root cause, so nothing new was accepted.

**Fix.** A witness that no filter explains speaks only for the acceptances that hold it. What an expected change adds to a broken intent is accepted once the older findings are gone, if the engine says that all the class's headers had the same ones.

**Not taken.** Accepting it whatever the other headers had. That would silence an older mistake for one port.

**Test.** `an_expected_break_for_one_port_is_silent_after_three_overlapping_outages` in `crates/faults/tests/tracking/paging/judge.rs`, and `an_expected_break_is_silent_once_an_older_one_is_mended_for_all_ports` in `expects.rs`.

**Cost.** One more walk for each broken intent of a replayed header.
