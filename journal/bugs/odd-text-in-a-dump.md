# A comment or a description stopped the agent, and failed the import

**Found by** the model tester `feeds`.

**How it showed.** An iptables comment of two lines, or an escape in a port's alias, ended the agent at every start.

**Cause.** `ip` and `iptables-save` print such bytes as they are.

**Fix.** Control characters and bytes that aren't UTF-8 become spaces inside quotes and descriptions. Under an agent, a policy that still can't be read is unmodelled, and routes are reported.

**Test.** `a_comment_or_a_description_may_have_any_characters`, `under_an_agent_a_policy_that_cannot_be_read_is_unmodelled` in `crates/feeds/tests/feeds/odd_text.rs`.

**Cost.** One more pass over each dump.
