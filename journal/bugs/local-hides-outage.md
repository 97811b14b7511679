# One switch's credential silenced every black hole

**Found by** the model tester `operator`.

**How it showed.** It declared 0.0.0.0/0 as a link subnet. Another rack's outage was then in no audit, and paged nobody.

**Cause.** A local prefix excuses its addresses at every switch, and only `expect` had a limit on breadth.

**Fix.** Partial. The `set_local`s of a change have the limit that its `expect` has. Still open: many narrower changes, or one that names the victim's subnet. That needs audits to excuse only addresses that the declaring switch owns, which was not tried.

**Test.** `a_blanket_local_prefix_needs_the_right_to_expect_anything` in `crates/hopcheck/tests/cli/upkeep/rights.rs`.

**Cost.** A router whose management or link subnets add up to a /8 needs a credential with `--expect-anything`.
