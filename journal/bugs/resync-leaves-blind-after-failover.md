# A failover kept a resync and lost the end of its blind spot

- **Found by** a model tester (`tally`: `resync-leaves-blind-after-failover`).
- **It showed** as a switch that stayed blind after an acknowledged resync, whether for a clash or for a restore.
- **Cause.** The list of blind spots follows the step as an entry of its own, and a new leader made up only for filled gaps.
- **Fix.** The list names the position that it takes account of. It is logged ahead of the curing step's verdict, so a new leader inherits that step, and applies it. The position keeps an older resync from curing a later clash or restore.
- **Tests.** `crates/cluster/tests/fleet/refusals.rs`.
- **Cost.** One more field in `gate.lacking`, which no release has.
