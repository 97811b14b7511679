# A gated filter that altered nothing yet was deleted from the cut

- **Found by** the model tester `splicer` (`early-permit-leaves-the-cut`, `shadowed-rule-leaves-the-cut`).
- **It showed** as an `inconsistent` change that the gate recorded: the deny that followed a permit, or the lifting of a wide deny over a narrow one.
- **Cause.** The lowering leaves out rules that alter no packet's fate, so the agent took them to be missing.
- **Fix.** A controller's filter stays for as long as it would be idle in the router's tables. Once it would act and isn't there, it is deleted, with a verdict (`agent/src/filter_order.rs`).
- **Tests.** In `reporter/gated_tests/filters.rs`.
- **Second fix.** A permit that was flushed stayed in the cut, and a restart lost those that were gated before `--install-within-s`. The agent now also gets the rules as the router lists them (`agent/src/listing.rs`).
  A filter whose rule is removed leaves the cut, and a restart keeps one that is listed. The test on a real kernel is `an_idle_permit_outlasts_a_restart_and_goes_with_its_rule`.
- **Cost.** An idle filter that was never installed stays until it would act, or the agent restarts. The gate counts on it meanwhile. Each change of the router's rules compares each gated filter with all of them.
- **Left.** The second fix serves only a filter that the router has as one plain rule, and not one that a jump and a rule make up together. Of the router's own idle rules, only [those under a wider one](shadowed-rule-not-imported.md) are in the cut and in an imported base.
