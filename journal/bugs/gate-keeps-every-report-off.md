# After a burst, a busy gate kept every report off

**Found by** a model developer, on seed 60207 of the promise check (K54), once [its leaders stayed in office](leaders-given-up-under-overload.md).

**How it showed.** For over two minutes, in two runs of two, the leader had no lag and few held changes, and placed only gated ones. The gateways had thousands of unanswered reports. The next leader placed them at once.

**Cause.** When over 4,096 steps are uncommitted, the gate reserves all destinations until the log has caught up. That reservation never lapses, and was released only once the gate's line was empty.
But the changes that had waited join the line first. The reports that were kept off made their switches stale, gated changes wait for stale switches, and so the line stayed full.

**Fix.** Those changes count as having had reports in their way. So their round gets the usual reservation of its own destinations, which takes the other's place, ends with the round, and lapses.
Just releasing it could starve the gate, since the next burst would send them back to wait.

**Test.** `reports_go_on_beside_a_busy_gate_that_has_once_waited_for_the_log`, in `crates/cluster/tests/fleet/gate_backlogs.rs`. The test after it guards the other side, and passed before too.

**Cost.** None.
