# Gated steps that were all installed stayed in doubt, and paged

- **Found by** a model tester (`lineman`). The fix of [first-gated-step-erases-second](first-gated-step-erases-second.md) had made it (02fa027f).
- **It showed** as a `gated steps` rule that stood for up to a minute on a router that equalled the record. The gate said `unknown`, and `HopcheckUnmodelled` paged.
- **Cause.** A filter's passed steps were kept as undone while later ones were awaited, so a later step with an earlier value looked like the start of them. Nothing noted that the router had taken a filter's deletion on the way.
  And after a restart, any reported write that equalled an earlier step was doubted, although the earlier agent had seen those steps installed.
- **Fix.** Undone steps always end with the last that was gated. A filter's steps end one by one as the router shows them. A restart doubts a reported write only if the earlier agent's rule still stands.
- **Tests.** `steps_that_are_all_installed_leave_no_doubt` plays every history of up to four steps, with a restart anywhere. Also `a_write_after_steps_that_were_installed_is_not_doubted`.
- **Tried and undone.** Dropping all of a key's steps at a restart if no rule stands lost the second half of a plan that had come back to its start half way.
- **Cost.** Installations aren't in the record, so after a restart, steps that were installed can look as if they had been taken back.
  If the router then by itself writes one of their earlier values within `--install-within-s`, that is still doubted. The rule ends at the first comparison after that wait.
  `known_issue_a_write_after_steps_that_were_installed_before_a_restart_is_not_doubted` shows it, and [restart-forgets-gated-names](restart-forgets-gated-names.md) says why installations aren't recorded.
