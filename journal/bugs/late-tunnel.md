# A late report of a new tunnel was never judged on the past

**Found by** the model tester `ledger`.

**How it showed.** In a shard that had had no step in the rewind window, a late rule with a new rewrite target was `safe` although it had looped, or `unsafe` for a loop that came only later.

**Cause.** A replica was built again for a new target only if its own history wasn't empty. Otherwise it fetched the target's tables as they were then, without the steps that had gone to other shards.

**Fix.** It is built again whenever the step has a stamp.

**Test.** `a_late_report_of_a_new_tunnel_is_judged_on_the_past_in_a_quiet_shard` in `crates/hopcheck/tests/cli/time.rs`.

**Cost.** While there are sources, a quiet shard is built again for a new target, as a busy one is.
