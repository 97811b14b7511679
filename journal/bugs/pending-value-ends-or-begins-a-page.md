# A change that was never installed resolved a page, or caused one

**Found by** the model testers `agent` and `connect1`.

**How it showed.** A gated repair resolved the alert while packets were still lost. A new prefix whose install failed paged as lost until it was waived.

**Cause.** Sweeps took the record's tables for the switches'.

**Fix.** The leader tells each sweep which changes in its cut are pending, and which steps only retract changes that were never installed: an undo of a pending change, by any path, or an agent's correction. An alert goes on while a watched change that may have mended it is pending. A retraction makes an address owed only if it was owed before. For that a sweep remembers what it has paid for as long as a pending change touches it.

**Tests.** `crates/faults/tests/tracking/paging/uninstalled.rs` and `crates/cluster/tests/fleet/pending.rs`.

**Not chosen.** An `expect` on the undo would also retire a real outage whose repair had failed.

**Cost.** Sweeps go on while a repair is pending. A change on a switch with an agent is overdue after 30 s even if nobody waited, so that its correction still finds it. A failover within about 200 ms of a retraction forgets that it was one, and the false page comes as before.
