# An agent's restart erased a gated change

- **Found by** a model tester (`wires`: `agent-restart-drops-gated`).
- **It showed** as a real loop of two gated changes. The agent's resync had taken the first out of the cut before it was installed.
- **Cause.** What is awaited lived only in the agent's memory, and was ignored whenever a resync was due.
- **Fix.** An agent reads its switch's changes of the last `--install-within-s` before it starts, and every reading feeds the wait, even if only the later changes can be had.
- **Test.** `a_gated_change_that_is_yet_to_be_installed_outlasts_the_agents_restarts`.
- **Cost.** A restart begins the wait afresh. [What the router did meanwhile](restart-forgets-gated-names.md) was mended later.
- **A tester's finds in the fix** (`pilot`). The first reading counted as a write, which erased gated changes of existing routes (`restart-drops-gated-replacement`). Steps that had been installed were awaited again, and
  a real write that equalled one went unreported (`restart-swallows-old-step`, `restart-swallows-port-down`). The first reading now only ends the wait for the steps that it shows. The tests are `a_restart_…` in the reporter's.
