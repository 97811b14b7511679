# A deposed leader refused a dry run for a switch that had been added

Found by the model tester `tally` (dry-run-refused-by-deposed-leader). 09f60b3 has it.

**It showed** when the leader and a gateway were paused and cut off together, and a new leader recorded `add_switch`. A later dry run at that gateway got `unknown switch`.

**Cause.** A gateway confirms its network before it refuses a line, but the leader answered that barrier without the log. The gate's own refusals of dry runs didn't wait for the log either.

**Fix.** Both wait for an entry, which a deposed leader can't commit. The barrier is a message of its own, `ConfirmNetwork`, so that the others stay as quick.

**Tests.** `a_gateways_network_is_confirmed_only_by_an_entry`, `a_dry_run_is_refused_for_a_name_only_after_an_entry`. **Cost.** One more entry for a call's batch of lines with a bad one among them.
