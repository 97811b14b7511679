# A switch was trusted before the last of its refused reports had been sent again

- **Found by** the model tester `referee`.
- **It showed** as a recorded loop, after a collector had begun again at `seq` 1.
- **Cause.** Clashing, garbled and malformed reports are kept apart, and a resent resync knew its place only among its own kind. And a clash was mended by its earlier twin.
- **Fix.** A resync that was itself refused mends none of another kind, and doesn't stand for a malformed report. Operations that clashed twice are mended only in their turn. The stored map marks those with a second key.
- **Test.** `a_switch_is_blind_until_the_last_of_its_refused_reports_has_been_resent`.
- **Cost.** A report that was refused before such a resync must be sent again too, or a second resync must.
- **Tried first:** every clash in its turn. The model tester `marshal` showed that unrelated reports, resent in another order, then left the switch blind (`different_reports_that_clashed_may_be_resent_in_any_order`).
- **The model tester `bailiff` found in the second try** that the marks counted towards the limit of 64, that a twin which was refused in another way had none, and that a retry which clashed too waited for all earlier ones.
  The mark now holds the first `seq`, and only reports between the two are awaited (`but_none_is_mended_by_its_earlier_twin`).
- **Left,** both found by `marshal`. No digest is kept of a malformed report. So a malformed resync that is resent counts as a fresh one, and mends later clashes (`known_issue_a_malformed_resync_that_is_resent…`).
  And since this fix, one that was malformed and then clashed leaves its switch blind until the next report (`known_issue_a_resync_that_was_malformed_and_then_clashed…`). The old bug was worse. A digest would need a new stored format, and wasn't tried.
