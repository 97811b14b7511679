# The gate passed a loop while all reports ran late

- **Found by** a model tester (`notary`: `gate-passes-in-backlog`).
- **It showed** as a loop that the gate recorded as `safe`, in 10 ms. Every clock was right, and all sources' reports were 5 s late, as behind a paused gateway.
- **Cause.** Sources that are all behind outvote the leader's clock. Staleness and the moment of a question went by that time, so nobody was stale.
- **Fix.** Both go by the time that no backlog sets back, which already dated untimed changes. Verifiers that are down no longer count against a new leader's clock.
- **Tests.** `the_gate_waits_for_reports_that_all_run_late_together` and `verifiers_that_are_down_have_no_say…` in `fleet/backlogs.rs`.
- **Cost.** If a new leader and most verifiers are fast, every source is stale for 90 s, and the gate waits meanwhile.
- **Left.** A backlog of over 90 s is taken for slow clocks. The reports are the same in both cases, and the nodes' clocks may be wrong for good.
