# Sources that were first heard in a backlog had their loops left unchecked

**Found by** the promise check, in the second session, at a load of 200 to 500. That failure kept the session's fixes out of main.

**How it showed.** `NoneMissed` broke 17 times, all in the ring's first seconds. Each of those changes had an `unchecked` line, and its loop no alarm.

**Cause.** We read the stamps out of that run's snapshot. The ring's sources had enrolled amid failovers, so no leader had ever heard them promptly.
The next leader to last heard a backlog of 16 s, took it for slow clocks at once, and stamped 1,213 changes `Lagging`. Untimed changes of ports lay inside that lag.
Only a restart of sources that had been level waited for a backlog to drain. 0.7.0 has the same rule, so none of the second session's fixes was to blame.

**Fix.** A change that would be stamped with a doubt waits while the lag is watched: for a quarter of it, or 2 s, from when a leader first hears a source, and while the lag then
shrinks by 250 ms in each 2 s, for 30 s at most. Slewing is slower than that.

Our first try waited 2 s whatever the lag, and beside sources that measure too. Six of truth's tests of slow clocks failed.
By reading, the wait widened the spans in which those changes can't be ordered.

**Test.** `sources_that_are_first_heard_in_a_backlog_are_believed_once_they_catch_up` in order's `cluster_time.rs`, which we saw fail. The next test there bounds the wait.

**Cost.** Where most clocks really are slow, timed changes wait up to 2 s after an enrolment or a failover. If most of those clocks are stepped right within that wait, its changes are believed.

## The same run's `Search`

That was the checker's fault. A search shows a notice under each change that its `other_positions` count, and the checker knew only the change that it names.
It now requires those notices as well, so it is stricter than before.
