# One switch's credential silenced every black hole

**Found by** the model tester `operator`.

**How it showed.** It declared 0.0.0.0/0 as a link subnet. Another rack's outage was then in no audit, and paged nobody.

**Cause.** A local prefix excuses its addresses at every switch, and only `expect` had a limit on breadth.

**Fix.** Partial. The `set_local`s of a change have the limit that its `expect` has. Still open: many narrower changes, or one that names the victim's subnet. `a_narrow_local_prefix_hides_no_outage_of_another_switch` shows it, and is expected to fail.

Two further fixes were thought through, and neither was built. Audits could excuse only what the declaring switch delivers, but the same credential can add that route. A declaration could be refused or ignored
where another switch delivers its addresses, but both ends of every link do so, and a subnet that its rack has lost is delivered by nobody. A whole fix needs each credential to list the addresses that it may declare, which is a new feature.

**Test.** `a_blanket_local_prefix_needs_the_right_to_expect_anything` in `crates/hopcheck/tests/cli/upkeep/rights.rs`.

**Cost.** A router whose management or link subnets add up to a /8 needs a credential with `--expect-anything`.
