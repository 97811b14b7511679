# After a second restore, nothing said what was lost

**Found by** the model tester `operator`.

**How it showed.** An early backup was restored, changes were acknowledged, and then a later one was. `status` and `log lost` named no loss.

**Cause.** Both compared bare positions, as if the old log descended from the backup.

**Fix.** A leader gives gateways and verifiers its ancestry, which they hand to the next. That one logs where the two parted, for `status`. `log lost` compares the copy's ancestry with that of the log around it. Where there is none, it says from where more may be lost.

**Tests.** `a_second_restore_tells_what_it_lost_since_the_first` in `tests/cli/upkeep/copies.rs`.

**Cost.** The ancestry follows two messages within their frames, and the ledger has the value `lost-branch`. Release 0.7.0 passes over both. `log lost` reads a second log if the copy was itself restored.
