# A gated filter that altered nothing yet was deleted from the cut

- **Found by** the model tester `splicer` (`early-permit-leaves-the-cut`, `shadowed-rule-leaves-the-cut`).
- **It showed** as an `inconsistent` change that the gate recorded: the deny that followed a permit, or the lifting of a wide deny over a narrow one.
- **Cause.** The lowering leaves out rules that alter no packet's fate, so the agent took them to be missing.
- **Fix.** A controller's filter stays for as long as it would be idle in the router's tables. Once it would act and isn't there, it is deleted, with a verdict (`agent/src/filter_order.rs`).
- **Tests.** In `reporter/gated_tests/filters.rs`.
- **Cost.** An idle filter that was never installed, or has been removed, stays until it would act (`known_issue_a_permit_that_is_flushed…`). The gate counts on it meanwhile.
- **Left.** A restart loses those that were gated before `--install-within-s`, since the record doesn't say whose a filter is (`known_issue_an_idle_filter_outlasts_a_restart`). The router's own idle rules are in no cut, nor in an imported base (`known_issue_a_rule_under_a_wider_one…` in `feeds/by_hand.rs`).
  All three need a lowering that keeps idle rules, which wasn't tried.
