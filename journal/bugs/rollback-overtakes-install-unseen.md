# An untimed rollback or resync overtook a pending install in silence

**Found by** the model tester `fixes7` (5).

**How it showed.** A switch with no agent reported an inverse, or its whole table, that was safe only thanks to a change which a router had yet to install. The loop stood for 3 s, with no `unchecked` line.

**Cause.** Both were left out on purpose. Most inverses take back what was never installed, or are waited for like a gated change, and a line for those would be false.

**Fix.** An untimed resync counts like any report. So does an inverse that is pending, unless somebody waits for it within 5 s. On a switch with an agent neither does, since the agent tells what is installed there.

**Test.** `so_is_an_untimed_resync_or_a_rollback_that_nobody_waits_for` in `fleet/pending.rs`, seen to fail.

**Cost.** A rollback's line comes after 5 s, and holds up later lines of this sort meanwhile. A sender that first waits later than that gets a needless one.
