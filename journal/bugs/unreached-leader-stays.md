# A leader that no gateway reached stayed for good

**Found by** the model tester `record1`.

**How it showed.** The only log node that gateways reached was cut from the leader, and the third kept the leader in office.

**Cause.** A leader handed over only to a reached peer that it heard itself.

**Fix.** A report also says whether its node hears a reached peer. Failing a reached one, the leader hands over to such a node, which hands on.

**Tests.** `distant_heirs` in the simulation's `stalls`.

**Cost.** One byte after each report, which 0.7.0 passes over. Longer chains aren't followed.
