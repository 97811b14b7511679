# The time that no agent saw began too late

- **Found by** a run of `a_restarted_agent_confirms_no_fault_from_tables_that_were_gone` at a load of 900. The cause is by reading: that run kept no times.
- **It showed** as a late finding for a black hole that never existed, just after an agent had died.
- **Cause.** The next agent took the switch's lag from `status`, and counted it back from when the answer came. So it vouched for the old tables for as long as the answer had taken.
- **Fix.** It takes the blind spot's own time. If that has another cause, it counts back from when it asked (`agent/src/record.rs`).
- **Test.** `a_slow_status_does_not_shorten_the_time_that_no_agent_saw`.
- **Cost.** None.
