# `plan` took no account of waivers

**Found by** the model tester `gate`.

**How it showed.** It said `unsafe_end` for changes that the gate then recorded.

**Cause.** The planner made bare steps.

**Fix.** Its tables tell it what the waivers expect, on the shards and for a plan that is too large for them. The output's lines don't get that.

**Tests.** `crates/hopcheck/tests/cli/plan.rs`.

**Cost.** None.
