# One switch's credential silenced every black hole

**Found by** the model tester `operator`.

**How it showed.** It declared 0.0.0.0/0 as a link subnet. Another rack's outage was then in no audit, and paged nobody.

**Cause.** A local prefix excuses its addresses at every switch, and only `expect` had a limit on breadth.

**Fix.** The `set_local`s of a change have the limit that its `expect` has. And a declaration counts only if every switch that
[claims](link-null-route-pages-after-upgrade.md) the header declares it. Adding the route too gains an attacker nothing, since the owner still delivers without declaring. Audits apply that to every header. An alarm applies it to its witness,
also on the cut before its step, which covers a prefix that is lost everywhere. No credential needs a list of addresses.

**Left.** A retrial passes over all declared links, so the change's own routes are tried after it (`so_it_does_if_it_is_lost_everywhere_together_with_a_true_link`).
That isn't done while a black hole is waived, and finds no loss that a port or a filter made. The unused `core` has the old rule.

**Tests.** `a_blanket_local_prefix_needs_the_right_to_expect_anything` and `a_narrow_local_prefix_hides_no_outage_of_another_switch` in `cli/upkeep/rights.rs`,
`an_outage_pages_although_another_switch_calls_its_prefix_a_link`, `cli/quiet.rs`, and `compare/tests/local.rs`.

**Cost.** A router whose management or link subnets add up to a /8 needs a credential with `--expect-anything`. A link that both ends deliver must be declared by both, as `import` and the agent do. An audit walks a declared class once more.
