# After a restore, one switch's tables were recorded as another's

**Found by** the model testers `operator` and `known`.

**How it showed.** A gateway ran through a restore to a log whose network numbered the switches differently. A large resync was recorded under another switch, progress
datagrams counted for another, or the gateway panicked. A cursor of `history` went on in the other log, with no word.

**Cause.** Parsed lines, lanes, beacons and progress marks hold switch ids, which mean something in one lineage of the log only. A cursor named a position but no log.

**Fix.** When the lineage changes, a gateway ends its calls with `UNAVAILABLE`, takes nothing more from them, and forgets its network and marks. Clients send again by name.
A cursor names its log, and another log refuses it.

**Tests.** `crates/gateway/src/core/tests/restores.rs`, and `crates/hopcheck/tests/cli/upkeep/lineage.rs`.

**Cost.** Clients of a gateway make their calls again after a restore or a recovery. A cursor is longer.
