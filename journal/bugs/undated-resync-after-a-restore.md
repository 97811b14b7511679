# A resync from before a restore ended its switch's blind spot

**Found by** model testers, by reading. Two expected failures showed it.

**How it showed.** A sender read a switch's tables, hung, and sent them with no time after a restore. And an agent's resync that was unanswered at the restore had a gated value that the new log had lost. Either made the switch trusted.

**Cause.** Only a resync that was dated *before* the restore was doubted, and an agent's never was.

**Fix.** Only one that is dated after it counts, whoever sends it. An agent whose resync is dated before a backlog asks afterwards whether it is still blind.

**Not chosen.** Letting an untimed one count if it names the new log. A sender that hung before its first try learns that name afterwards, and sends the same bytes as one that has just read the tables.

**Test.** `only_a_resync_that_is_dated_after_the_restore_ends_the_blind_spot` in `fleet/restores.rs`.

**Cost.** A resync after a restore needs `time_us`. The second of slack for clocks stays, so a restore that is done within a second of the reading isn't seen.
