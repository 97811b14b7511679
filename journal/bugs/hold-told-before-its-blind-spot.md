# A sender was told of a hold that a power cut then erased

**Found by** the model tester `power`.

**How it showed.** `submit --deadline-ms` said what its report waited for, and went. After a power cut the switch wasn't blind.

**Cause.** `Held` was sent at once, and the blind spot logged up to 100 ms later.

**Fix.** `Held` waits for the commit, as a refusal does. A report that is released meanwhile is never called held.

**Tests.** `crates/cluster/tests/fleet/reported_steps.rs`.

**Cost.** While reports are held, the blind spots are logged up to every 10 ms.
