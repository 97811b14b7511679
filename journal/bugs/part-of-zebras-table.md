# Part of zebra's table passed for all of it

- **Found by** a model tester (`feeds`: `fpm-partial-table`, `fpm-never-settles`, `fpm-no-zebra-yet`).
- **It showed** as false black holes after a pause in the stream, as an agent that never reported under churn, and as `safe` verdicts before zebra had connected.
- **Cause.** Half a second with no frame was taken for the table's end, but zebra rests for a second when its buffer is full. The `zebra` rule was set only when a stream ended.
- **Fix.** The rule is set at the start, by a change that leaves the recorded routes alone. It ends when the table has grown by at most 100 prefixes in 3 s for which the agent was awake (`observer/zebra.rs`).
- **Tests.** `agent::zebra::the_recorded_routes_stay_under_a_rule_until_zebra_has_sent_all_of_its_own`.
- **Cost.** An agent with `--fpm` is blind for 3 s after zebra connects, and its first verdict is `unknown`. FPM has no end mark.
- **A zebra that stalled for longer** still misled it. The agent now also waits, for up to two minutes, for the routes of FRR's protocols that the kernel has and zebra hasn't sent. The test is `a_zebra_that_stalls_has_not_sent_all_while_the_kernel_has_more_of_its_routes`.
  A route that was added by hand as `proto bgp` costs that wait.
- **Where zebra installs nothing in the kernel,** 3 s of a stall still passed for the end. The agent now finds the process that has the stream open, and counts only the time in which its main thread sleeps. So one that is stopped, starved or at work has not sent all, however long that lasts.
  The test is `a_zebra_that_is_stopped_has_not_sent_all_although_it_has_no_route_in_the_kernel`. It costs this: the switch stays blind until zebra has been idle for 3 s in all.
- **Left.** A zebra that is asleep on a lock, or whose process the agent can't see, sends the same bytes as one that has no more (`known_issue_a_stall_is_noticed…`).
  Waiting for the routes that were recorded would only put the mistake off, and would delay the alarm for each route that has really gone.
