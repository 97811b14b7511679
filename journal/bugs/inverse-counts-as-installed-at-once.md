# The inverse of an installed change counted as installed at once

**Found by** the model that listed the known bugs, by reading.

**How it showed.** A confirmed change was undone. The next change was clear at once, while the switch still had the undone one.

**Cause.** Only gated steps were ever pending.

**Fix.** An untimed inverse is pending if its change may have been installed. The leader logs that decision ahead of the step, since it may rest on a confirmation or a time-out that a failover loses. If an undo leaves a rule to a later pending change, that one's inverse is pending too.

The random test beside these then found three faults in that fix. A pending inverse that was undone brought back a value which the switch had never had. Making that undo pending too had controllers set each other back for ever,
so no other change's failure denies an inverse. And if the later change had the very value from before the undone one, both inverses were empty, and the switch kept the undone value. So such an inverse writes all its rules.

**Tests.** `crates/cluster/tests/fleet/installs/evidence.rs`, and `random.rs` beside it.

**Not chosen.** Making every inverse pending would stall others for 30 s after each failed install of a program that follows the manual of 0.7.0. So a sender's own undo, in time, stays its word that the switch is as it was.

**Cost.** Such an inverse holds up overlapping changes for 30 s unless somebody confirms it.
