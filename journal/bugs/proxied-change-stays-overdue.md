# A change that its switch had told of stayed overdue

**Found by** the model tester `connect6` (find 5).

**How it showed.** A sender that never waits installed a gated change on a gNMI switch. It became overdue for good, and overlapping deploys got `gate_again`.

**Cause.** The proxy's own `wait` keeps time from ending such a change. The switch's report had the same `seq` and operations, so it was a repeat, and the proxy saw no foreign `seq` to resync for. A sender that waits and never confirms met the same.

**Fix.** The proxy resyncs a switch that `status` lists with an overdue change, unless it is still giving the switch time to tell of that. Dropping its `wait` would have mended only the first case.

**Test.** `a_gated_change_that_its_switch_has_told_of_does_not_stay_overdue` in `crates/hopcheck/tests/cli/proxy`.

**Cost.** Such a change is still overdue for up to 5 s, or longer behind a thousand older overdue ones.
