# An undo set back an earlier change

**Found by** the model tester `gate`.

**How it showed.** Two changes wrote one route, and the second was undone. The first one's sender was told that a report had overwritten it.

**Cause.** The inverse counted as a report of its rules.

**Fix.** An inverse spares an earlier pending change whose very value it brings back. Going by the value covers inverses that senders make themselves.

**Tests.** `crates/cluster/tests/fleet/installs/overlaps.rs`.

**Cost.** 8 bytes more for each pending operation, twice.
