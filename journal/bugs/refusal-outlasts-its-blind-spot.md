# A failover kept a refusal and lost its blind spot

- **Found by** a model tester (`tally`: `refusal-outlasts-its-blind-spot`).
- **It showed** as a loop that the gate recorded, with a switch whose report had been refused.
- **Cause.** The refusal and the blind spot were two entries. A leader that had only the first answered the resent report from it, and marked nothing. The same held for a cycle and for a clash with a held report.
- **Fix.** They are noted in the same call, and logged as one entry.
- **Tests.** `crates/cluster/tests/fleet/refusals.rs` fails the leader after each number of entries.
- **Cost.** None.
