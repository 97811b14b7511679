# A finding that stood only by a blind switch's last tables hid a new one (partly open)

- **Found by** a model tester (`assayer`: `blind-fault-masks-new-one`).
- **It showed** as a recorded change that opened a hole in a `not_reach` intent. Another switch had closed its own hole, but that report was refused, so the finding wasn't new.
- **Cause.** The gate looked downstream of a change, and at what a blind switch could send. That a finding isn't new can rest on another path from the same entry.
- **Fix.** An intent's entries are compared again on the paths that keep off blind switches (`engine/src/intents/blind.rs`).
- **Test.** `an_intent_that_is_broken_only_by_a_blind_switchs_last_tables…` in `cli/blind_senders.rs`.
- **Cost.** One more walk from an intent's entries, if a changed state is worse for headers that they bring to a blind switch.
- **Second fix.** The tester's random runs showed the same for `agree`, `inconsistent` and `dead end`. The model tester `referee` showed it for `from` and `cuts off` (`blind-path-hides-cut-off`). All are compared in that way too (`engine/src/blind_masks.rs`; `cli/blind_masks.rs`).
  While a switch is blind, that costs a change that alters some packets' fate a walk from all entries.
- **Left.** A new delivery passes although a blind switch, which last delivered the header, may have begun to deny it (`known_issue_an_inconsistency_that_a_blind_switch_has_ended…`). The known paths show no finding then,
  so the second fix misses it. It is [a denial that the switch has added](blind-switch-acts-by-itself.md).
- **Left.** A new loss passes for a header that nothing known delivers, although a blind switch may have begun to. To count that would hold up every null route for unused addresses, and those must pass
  (`known_issue_a_blind_switch_could_have_begun_to_deliver_what_a_change_discards`).
- **The model tester `marshal` found in the second fix** that 600 new local routes got `blind_spot`, since that walk used up the limit on work. It is now made only for headers whose fate a blind switch's tables could hide (`many_new_local_routes_pass_beside_a_blind_leaf`).
  The model tester `bailiff` got the same where the fabric delivers those addresses elsewhere, so that walk no longer counts towards the limit on visits.
