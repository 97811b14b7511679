# A sign-off switched gaps off

**Found by** the model tester `time3`.

**How it showed.** A phantom was confirmed if a source signed off just after a refusal, or just before a report that had to follow an undo. A late atomic step of a switch with no progress reports hid a loop, with no `unchecked` line.

**Cause.** Those gaps were only for switches that reported progress at the moment of asking.

**Fix.** The condition is gone. A timed report makes its switch a source for that time.

**Tests.** `a_sign_off_makes_up_for_no_refused_report` and the two after it in `crates/cluster/tests/fleet/gaps.rs`.

**Cost.** More `unchecked` lines for late atomic steps.
