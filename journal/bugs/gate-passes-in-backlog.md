# The gate passed a loop while all reports ran late

- **Found by** a model tester (`notary`: `gate-passes-in-backlog`).
- **It showed** as a loop that the gate recorded as `safe`, in 10 ms. Every clock was right, and all sources' reports were 5 s late, as behind a paused gateway.
- **Cause.** Sources that are all behind outvote the leader's clock. Staleness and the moment of a question went by that time, so nobody was stale.
- **Fix.** Both go by the time that no backlog sets back, which already dated untimed changes. Verifiers that are down no longer count against a new leader's clock.
- **Tests.** `the_gate_waits_for_reports_that_all_run_late_together` and `verifiers_that_are_down_have_no_say…` in `fleet/backlogs.rs`.
- **It made two bugs,** which the model tester `tempo` found. If all nodes' clocks were fast, a change of leader made every source stale for 90 s, and each paged. So the lead of the nodes' clocks is now stored (`time.lead`). And switches whose clocks were put right stayed stale if their reports took over 20 ms. Both have tests there. With no lead stored, as after an upgrade, a second draft believed the sources, and the model tester `clerk` got a loop through. That lead now counts as 0.
- **It still passed** in a backlog of over 90 s, in one with no prompt report before it (`tempo`: `gate-passes-in-long-backlog`), and after a failover among slow nodes (`clerk`: `slow-nodes-backlog-failover`). And nodes that were 0.3 s fast after a reboot made every source stale for 90 s (`clerk`: `fast-after-reboot-all-stale`).
- **Why no vote can settle it.** Reports that are all d late, and prompt ones heard by nodes that are d fast, are the same bytes at the same readings of the same clocks. The queue may lie before the sender, so no round trip tells either. One guess served both the gate and the alerts, so each limit on it traded a missed loop for false pages.
- **Second fix.** They no longer share a guess. A question waits for the latest that it may be (`Clock::latest_us`), which is right in both cases and costs fast nodes a wait of d. Staleness keeps the guess, and a lag that no prompt report has proved counts for it only above 1 s. It always counts above 15 s, where the gate gives up, so that a shut gate has its cause in `status`. The stored lead has a sign (`time.lead`, format 2). It is ignored while the sources bear the leader's clock out, or putting slow nodes right would make every source stale.
- **Tests.** The four after `the_gate_waits_for_reports_that_all_run_late_together`, and the five from `slow_nodes_date_no_untimed_step_back…` in `order/tests/cluster_time.rs`.
- **Cost.** The gate waits out a backlog, and gives up on one of over 15 s. Nodes that are all fast delay each question by as much. From 15 s to 10 minutes they shut the gate and page until they are put right: a held deploy is better than a missed loop, and such a cluster isn't healthy. Beyond that it is taken for a wrong clock, such as a time zone's, unless the leader saw the lag grow.
- **Not chosen.** One rule for all three uses. Going by the nodes always would date untimed changes ahead for good on fast ones, and going by the sources is the first bug. So the votes' rules stay, but the gate's safety on right clocks rests on none of them.
- **Left,** by the argument above. `status` doesn't show a steady backlog of under 15 s after 90 s, or with no prompt report before, and untimed changes are dated back in it. Nodes that are newly over 1 s fast make the sources stale for 90 s, and date untimed changes ahead. Those are expected failures. The gate still passes in a backlog of over 10 minutes that no leader of the last 90 s saw begin, and on slow nodes in one that outlasts those 90 s or equals their error to 100 ms (or exceeds it by up to `max_wait_ms`). One slow sort of node is [enough](slow-clock-long-backlog.md). `known_issue_questions_wait_for_an_inherited_backlog…` and the two after it in `cluster_time.rs` show these. Slow nodes that have never heard a prompt report date untimed changes back (`known_issue_slow_nodes_that_begin_in_a_backlog…`).
