# A restart of all nodes lost the cluster's time

**Found by** reading and random traces, and shown by the model tester `time`.

**How it showed.** Nodes that came back fast and heard only sign-offs, or slow and into a backlog, raised phantoms. With right clocks, a loop from the outage was only `unchecked`.

**Cause.** The time was handed on in memory alone, so a new leader couldn't tell late reports from clocks that had been set.

**Fix.** Each log node notes how the time stands to its machine's boot clock. A new leader takes that over if it is of this boot and under two minutes old. Without it, or if the clocks have moved forward, a late sign-off isn't believed.

**Tests.** `the_clusters_time_outlasts_a_restart_of_all_nodes` in `crates/hopcheck/tests/cli/time.rs`, and `nor_do_they_if_the_leader_hears_nothing_else`, in `crates/truth/tests/time/clocks.rs`.

**Cost.** A small unsynced file, written twice a second. After a reboot of all log nodes the doubt remains: a late sign-off with right clocks and a prompt one to fast nodes are the same reports, so both are `unchecked` beside untimed changes. And a delay that equals the error of slow nodes looks like no delay, which `known_issue_nodes_that_reboot_slow_into_a_backlog_mislead_nobody` shows. Only sources that measure can end that.
