# A change that nobody confirmed counted as installed

**Found by** the model that listed the known bugs, among the assumptions.

**How it showed.** A sender was told `clear` and died. After 30 s, later changes were cleared on top of a change that the switch might lack.

**Cause.** Time ended every pending change.

**Fix.** Once its sender has begun to wait, a change that runs out is overdue. Waits that overlap it get `gate_again` with its name, and `status` lists it, until a confirmation, an undo, a resync or its agent ends it. That a sender has waited is logged ahead of any answer. An overdue change is stored whole, so it outlasts retention.

**Tests.** `crates/cluster/tests/fleet/installs/evidence.rs`. The older test of when time runs now confirms its first change, which would otherwise be overdue.

**Not chosen.** Keeping these facts in the checkpoint would lose 200 ms of them in a failover, or add 20 ms to every wait.

**Cost.** A sender that waits and never confirms now blocks overlapping changes until somebody acts. Each batch of waits logs a small page. The pages have new names, which 0.7.0 passes over, so they need no new format.
