# Another switch's bridge ended a lost rack's alert

**Found by** the model tester `pages` (find 7).

**How it showed.** A declared /16 around the rack took its packets once the rack was withdrawn.

**Cause.** Any claim paid a debt.

**Fix.** A local prefix around what another switch lost neither pays for that nor retires it.

**Test.** `nor_does_another_switchs_declared_bridge` in `crates/faults/tests/tracking/paging/deliveries.rs`.

**Cost.** None.
