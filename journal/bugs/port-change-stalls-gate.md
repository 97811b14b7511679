# A port's report and the gate waited for each other

**Found by** the model tester `proxy`.

**How it showed.** A port changed during a failover while a write was open, and safe writes failed for 15 s.

**Cause.** The report waited for the write's verdict, since the gate might take its number. That stopped the switch's progress, which the verdict waited for.

**Fix.** After half a second the report is sent anyway. Progress waits until it is accepted. If the gate has taken the number, the refusal brings a resync.

**Tests.** `a_ports_change_and_an_open_write_do_not_wait_for_each_other` in `crates/hopcheck/tests/cli/proxy`.

**Cost.** Now and then a resync.
