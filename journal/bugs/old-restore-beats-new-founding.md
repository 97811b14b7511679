# Gateways left a new log for an older one that had once been restored

- **Found by** the model tester `quartermaster`.
- **It showed** as a cut that went back, when two hung machines woke after the operator had founded a new log.
- **Cause.** A founding has generation 0, so any restore counted as later.
- **Fix.** A restore of another founding is later only if it also began later.
- **Test.** `a_restore_does_not_replace_a_log_that_was_founded_after_it`.
- **Cost.** If the restoring machine's clock is behind that founding, and the members differ, gateways need a restart.
