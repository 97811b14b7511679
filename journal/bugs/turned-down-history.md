# Turned-down changes are dropped at once, or never

**Found by** the model testers `ledger` (`turned-down-history-dropped`) and `upkeep` (`turned-down-dropped`, `turned-down-outgrows-limit`).

**How it showed.** With no change recorded yet, `history --turned-down` found 6 of 70, and didn't say that it was incomplete. With a closed gate the history grew past `max_mib`.

**Cause.** Retention went by recorded steps alone. A checkpoint at the oldest position was taken to cost no history, and only a recorded step moved its clock.

**Fix.** Only a checkpoint of the base, before anything was turned down, is free. A turned-down step moves the clock. A search says when the first has gone.

**Tests.** `retention::turned_down_changes_*` in the ledger.

**Cost.** A base that is loaded after a turn-down keeps its segments until retention drops them.
