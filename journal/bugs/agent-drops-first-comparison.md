# A slow start cost an agent its first comparison

- **Found by** `a_report_that_an_earlier_agent_left_held_is_skipped`, which failed once under load. A model found the cause by reading.
- **It showed** as a switch that stayed blind behind an earlier agent's held report, until the next periodic comparison.
- **Cause.** The first comparison falls due 5 s after the start, and was dropped if the first resync hadn't been recorded by then.
- **Fix.** It is owed until it can be made, and so is a periodic one.
- **Test.** `a_review_that_falls_due_before_the_first_resync_is_recorded_follows_it`.
- **Cost.** None.
