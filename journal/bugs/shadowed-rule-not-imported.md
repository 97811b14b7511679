# A rule under a wider one was in no imported base

- **Found by** the model tester `splicer`, [under an agent](idle-filter-leaves-the-cut.md).
- **It showed** as `delivered` once a change by hand had deleted a wide deny, though a narrow one lay under it.
- **Cause.** The lowering left out every entry that an earlier one hides.
- **Fix.** It keeps the hidden permits, and the denies of a rule that is hidden altogether (`feeds/src/policy/list.rs`).
- **Test.** `a_rule_under_a_wider_one_acts_once_that_is_lifted` in `crates/feeds/tests/feeds/by_hand.rs`.
- **Cost.** More filters on such a router, which an agent's first report adds. No path changes.
- **Under a deny for all packets,** the rest of the chain was never read. Such a policy is now lowered a second time, past that rule, and the result counts if it adds only hidden filters (`so_does_one_under_a_rule_for_all_packets`).
- **Tried:** always reading on. In 500 random rule sets, hidden rules then moved visible filters to another stage in about 20, and made firm traces `unknown` in 3.
- **Left.** Such rule sets stay as they were, and so does what lies under a chain's last rule, its policy, or an accept for all (`known_issue_so_does_a_policy_under_a_last_rule_for_all_packets`). Nor are hidden rewrites and doubts kept, or a permit that alters nothing until a deny is added.
