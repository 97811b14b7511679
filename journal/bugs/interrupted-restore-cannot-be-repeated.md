# A restore that was cut short refused to be run again

**Found by** the model tester `power`.

**How it showed.** After its last write to the log, `log restore` said that the folder held a log, though the cluster file had no `log_id`. A second `log recover` said that its healthy peers held another log.

**Cause.** Both took their own first run's entries for data.

**Fix.** Until the new log has had a leader, a restore holds nothing, and is set aside by the next one. A recovery holds what it was made from, and is compared with its peers by that.

**Tests.** `interrupted_restores` and `interrupted_recoveries` in the simulation's `restores`.

**Cost.** None.
