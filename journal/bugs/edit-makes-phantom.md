# A late report was blamed for a later edit

**Found by** the model tester `time`.

**How it showed.** A switch used a link for a moment. The link was removed a second later, and the late report was `unsafe` for a black hole there.

**Cause.** Only a step's changes cast doubt on a witness, so edits and new intents cast none.

**Fix.** A later edit casts doubt on the switches that it touches, a later edit of VRFs on all, and later intents on every witness of an intent. The rewind then settles the suspicion.

**Test.** `a_late_report_is_not_blamed_for_a_later_edit` in `crates/truth/tests/time/unknown.rs`, and the random traces of `mixed.rs`.

**Cost.** Some real faults of such reports come as late findings, and not as verdicts.
