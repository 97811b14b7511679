# A new source's first change was taken by its date

**Found by** a model, by reading.

**How it showed.** In a test, the nodes were fast and the other sources measured. A new source that didn't sent a change just ahead of its first progress report, and got a late finding of a loop that never existed.

**Cause.** A clock was doubted only once a progress report had shown it to be behind.

**Fix.** If nothing bears its clock out, such a late change waits up to 250 ms for that report, or for a sign-off.

**Not mended.** Two cases give the same reports as a history with right clocks and the opposite answer. An error below the longest wait looks like a delay of as much. And nodes that reboot 2 s slow into a backlog of 2 s see just what they would after a reboot 2 s shorter with prompt reports. To doubt either is to doubt every source that doesn't measure, for ever. A source that measures could settle the second by naming the measurement that each date rests on, which the protocol has no field for. `known_issue_nodes_that_reboot_slow_into_a_backlog_mislead_nobody` stays.

**Test.** `a_clock_that_has_yet_to_be_compared_is_not_believed` in `crates/truth/tests/time/clocks.rs`.

**Cost.** Timed changes behind it wait too, once for each such switch.
