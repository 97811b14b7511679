# Sources that were first heard in a backlog had their loops left unchecked

**Found by** the promise check, in the second session, at a load of 200 to 500. That failure kept the session's fixes out of main.

**How it showed.** `NoneMissed` broke 17 times, all in the ring's first seconds. Each of those changes had an `unchecked` line, and its loop no alarm.

**Cause.** We read the stamps out of that run's snapshot. The ring's sources had enrolled amid failovers, so no leader had ever heard them promptly.
The next leader to last heard a backlog of 16 s, took it for slow clocks at once, and stamped 1,213 changes `Lagging`. Untimed changes of ports lay inside that lag.
Only a restart of sources that had been level waited for a backlog to drain. 0.7.0 has the same rule, so none of the second session's fixes was to blame.

**Fix.** None yet. We tried to hold such changes while their lag shrinks:

1. For 2 s from when a source is first heard, and on while it gains. Six of truth's tests of slow clocks failed.
2. For a quarter of the lag, and only while no source measures. Truth's tests passed with that, and after one more adjustment it went to a tester.
   fixes7 (3) had NTP step slow clocks during the hold. Their old dates were then believed, and a phantom loop was confirmed. Each new slow source also prolonged the hold (4).

We undid it, since a phantom is worse than an `unchecked` line. To the leader, a backlog that drains and a clock that is stepped look the same.
What is left to try is for gateways to say how long each report has waited with them. In this run they had probably heard the sources in time.
The fourth session didn't try it: it changes a message that 0.7.0 reads, and gives a new way to believe a clock, with no session left to test that.

**Test.** `known_issue_sources_that_are_first_heard_in_a_backlog…` in order's `cluster_time.rs` is expected to fail. The promise check can meet this again on starved cores.

## The same run's `Search`

That was the checker's fault. A search shows a notice under each change that its `other_positions` count, and the checker knew only the change that it names.
It now requires those notices as well, so it is stricter than before.
