# The open clock cases, and the healthy ones that look the same (open)

- **Found by** model testers, and by the models that mended [time-by-special-cases](time-by-special-cases.md), [gate-passes-in-backlog](gate-passes-in-backlog.md) and [fast-verifiers-phantom](fast-verifiers-phantom.md).
- **Cause.** The cluster reads the leader's clock, the verifiers' and the reports' times, but never the true time. Add d to the true time, take d from every node's error, and add d to every report's delay: no reading changes.
  So each case below has a twin with the same readings, which needs the opposite answer.

| expected failure, in `order/tests/cluster_time.rs` | it needs | its twin | which needs |
|---|---|---|---|
| `nodes_that_are_all_fast_date_untimed_steps_ahead` | The sources' time | Right nodes in a backlog of 8 s | The nodes' |
| `questions_wait_for_an_inherited_backlog_of_an_hour` | A shut gate | Nodes that are an hour fast | An open one (`no_question_waits_for_a_fast_leader…`) |
| `slow_nodes_that_begin_in_a_backlog…` | A time 4 s past the nodes' | Right nodes in a backlog of 1 s | No time past theirs |
| `newly_fast_verifiers…` | The leader's time | A new leader that is 30 s slow, in a backlog of 35 s | The verifiers' |
| `and_for_one_that_makes_up_for_slow_nodes` | A time 4 s past the nodes' | Slow nodes that were put right at the failover, with no backlog | Theirs (`nodes_that_are_put_right_make_no_source_stale`) |
| `a_backlog_shows_although_no_prompt_report_came_before_it`, in `fleet/backlogs.rs` | Stale sources | Nodes that are all 5 s fast | None (`a_new_leader_knows_that_all_the_nodes_clocks_are_fast`) |

- **Four have no such proof.** They are `and_for_one_that_outlasts_90_s_on_slow_nodes`, `questions_wait_for_a_long_backlog_under_a_slow_leader`, `and_beside_slow_verifiers`, and `and_for_as_long_as_it_lasts` in `fleet/backlogs.rs`.
  In each, one leader has seen prompt reports fall behind, and [forgets that](slow-clock-long-backlog.md) after 90 s. The twin with the same history is one in which most switches' clocks are set back together, and stay so.
  To remember for good would mend these four, and keep every source stale in the twin until the leader changes. That is a choice, and it wasn't tried.
- **Not mended.** A trusted time from outside the cluster would settle all of them. No rule in `Clock` can settle those in the table.
