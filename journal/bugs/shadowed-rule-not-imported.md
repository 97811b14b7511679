# A rule under a wider one was in no imported base

- **Found by** the model tester `splicer`, [under an agent](idle-filter-leaves-the-cut.md).
- **It showed** as `delivered` once a change by hand had deleted a wide deny, though a narrow one lay under it.
- **Cause.** The lowering left out every entry that an earlier one hides.
- **Fix.** It keeps the hidden permits, and the denies of a rule that is hidden altogether (`feeds/src/policy/list.rs`).
- **Test.** `a_rule_under_a_wider_one_acts_once_that_is_lifted` in `crates/feeds/tests/feeds/by_hand.rs`.
- **Cost.** More filters on such a router, which an agent's first report adds. No path changes.
- **Left.** What follows a rule for all of a chain's packets is never read (`known_issue_so_does_one_under_a_rule_for_all_packets`). Nor are hidden rewrites and doubts kept, or a permit that alters nothing until a deny is added.
- **Tried:** always reading on past a deny for all packets. In 500 random rule sets, hidden rules then moved visible filters to another stage in about 20, and made firm traces `unknown` in 3.
- **Tried and undone:** 609624e4 lowered such a policy a second time, and took the result if it added only hidden filters. That [passed an unsafe lifting](lifted-deny-bares-doubtful-accept.md) and [slowed the agent](dead-rule-agent-falls-behind.md).
