# A deposed leader confirmed what the new one didn't know

- **Found by** a model tester (`ledger`: `first-progress-lost-at-failover`, `deposed-leader-passes-undone-retry`).
- **It showed** as a source that was forgotten, and as `safe` for the retry of a change that had been undone.
- **Cause.** Both were answered from the leader's memory, with no entry of the log.
- **Fix.** A barrier waits for the roster's page, and every gated repeat for an entry.
- **Tests.** `fleet/lone_leader.rs`.
- **Cost.** One commit for a switch's first progress, and for each batch of gated repeats.
