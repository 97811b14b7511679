# Lifting a deny for all packets passed, although that opened an unmodelled accept

- **Found by** the model tester `cooper`. 609624e4, which imported [the rules under such a deny](shadowed-rule-not-imported.md), made it.
- **It showed** as a `safe` deletion under a `not_reach` intent, after which 40 of 40 packets arrived.
- **Cause.** The import kept the chain's hidden policy, a deny, but not the doubt above it.
- **Fix.** 609624e4 is undone. Keeping hidden doubts wasn't tried: it would give unmodelled rules to routers that have none now.
- **Test.** `lifting_that_rule_bares_no_policy_that_an_unmodelled_accept_precedes`.
- **Cost.** The old bug is back (`known_issue_so_does_one_under_a_rule_for_all_packets`).
- **Left.** A deny for only some packets hides a doubt in the same way (`known_issue_nor_does_lifting_a_narrower_one`).
