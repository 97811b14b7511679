# The proxy didn't notice a lost log

**Found by** the model tester `connect1`.

**How it showed.** After a restore and a prompt vouch it never resynced, and `enforce` installed a loop. On a rebuilt cluster its switch stayed stale for good.

**Cause.** It knew of a restore only by a new blind spot.

**Fix.** It compares the log's founding and restores, as soon as another leader answers. A gated change that gets any `seq` but the next also outdates the record.

**Tests.** `a_vouch_after_a_restore_does_not_stop_the_resync` in `crates/hopcheck/tests/cli/proxy`.

**Cost.** One status and one network for each change of leader.
