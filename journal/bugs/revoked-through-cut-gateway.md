# A cut-off gateway passed on a revoked credential's change

**Found by** the model tester `operator`.

**How it showed.** A gateway was cut off for 1.7 s, and a credential was revoked meanwhile. Its later change was recorded when the cut healed.

**Cause.** Only the gateway checked, by its own list, and the leader read whatever the old link held.

**Fix.** The leader ends a gateway's link at the first frame after a revocation that the link began without. The next link starts with the list, and the gateway checks each unanswered line again.

**Test.** `the_leader_takes_nothing_that_a_gateway_passed_before_it_heard_of_a_revocation` in `crates/hopcheck/tests/cli/upkeep/rights.rs`.

**Cost.** Each revocation makes each gateway connect again once, and resend what is unanswered.
