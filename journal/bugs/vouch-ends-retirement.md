# A vouch ended a retirement

**Found by** the model tester `operator1`.

**How it showed.** `vouch` or `unvouch` of a retired switch made it count again, with no word.

**Cause.** Both share one slot of the roster.

**Fix.** They leave a retired switch alone.

**Tests.** `crates/cluster/tests/fleet/gate_blind.rs`.

**Cost.** A vouch that is given during a retirement doesn't outlast it.
