# A new leader raised a phantom that a refused report had removed

**Found by** reading, as the cost of [an earlier fix](refusal-turns-alarms-unknown.md).

**How it showed.** A timed report took a route away, and was refused for its used `seq`. After a failover, a change that looped only with that route was `unsafe`.
The same happened with no failover if the report clashed with one that had no stored verdict yet.

**Cause.** The destinations of such reports were kept in memory, and only for clashes that the ledger had found.

**Fix.** They are noted for every timed report that the leader can read and refuses, and are stored with the switch's gaps until it has paid.

**Left.** A malformed report has no destinations. To doubt its switch for all packets was tried in the second session, and hid standing loops, against the contract's rule that a verdict is that of its cut.

**Test.** `nor_under_the_next_leader_or_if_it_clashed…` in `fleet/gaps.rs`, seen to fail without each half. The `known_issue_…` after it shows what is left.

**Cost.** A field at the end of `time.gaps.N`, which earlier releases pass over.
