# The gate passed a loop while all reports ran late

- **Found by** a model tester (`notary`: `gate-passes-in-backlog`).
- **It showed** as a loop that the gate recorded as `safe`, in 10 ms. Every clock was right, and all sources' reports were 5 s late, as behind a paused gateway.
- **Cause.** Sources that are all behind outvote the leader's clock. Staleness and the moment of a question went by that time, so nobody was stale.
- **Fix.** Both go by the time that no backlog sets back, which already dated untimed changes. Verifiers that are down no longer count against a new leader's clock.
- **Tests.** `the_gate_waits_for_reports_that_all_run_late_together` and `verifiers_that_are_down_have_no_say…` in `fleet/backlogs.rs`.
- **It made two bugs,** which the model tester `tempo` found. If all nodes' clocks were fast, a change of leader made every source stale for 90 s, and each paged. So the lead of the nodes' clocks is now stored (`time.lead`). And switches whose clocks were put right stayed stale if their reports took over 20 ms. Both have tests there. With no lead stored, as after an upgrade, a second draft believed the sources, and the model tester `clerk` got a loop through. That lead now counts as 0.
- **Cost.** The gate waits out a backlog, and gives up on one of over 15 s. If all nodes' clocks are fast, the sources are stale for 90 s, and each pages, when that lead is new: after the upgrade, or a reboot of all. A fast leader that hears no verifier does the same.
- **Left.** A backlog of over 90 s, or with no prompt report before it, is taken for fast nodes. The reports are the same in both cases, and the nodes' clocks may be wrong for good. Both are expected failures. So is a backlog through a failover on nodes that are all slow, for which no fix was tried: the stored lead has no sign.
