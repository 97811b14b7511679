# An audit omits a standing loop

**Found by** the model tester `engine` (`audit-misses-loop`; cause `partial-taken-as-whole`).

**How it showed.** Beside 24 planes with unlike ACLs, `audit` listed 48 inconsistencies, no loop, and no `incomplete` line.

**Cause.** The class's first survey ran out of steps. A later one succeeded, but the cycles were taken from the first, where "none" meant nothing.

**Fix.** After a survey that gave up, the audit surveys again without the denies that it knows. If that gives up too, it seeks cycles from every switch.

**Tests.** `an_audit_finds_a_loop_beside_lists…` in `compare/tests/bounds.rs`. It passed on the old code until its switches had the script's order and edge ports.
The sketches' limits are settings, and `searches_that_give_up_alter_no_answer` runs the random comparison with them near zero. The comparison holds audits' causes
against the checker's again, and diffs on networks that nearly work and long roll-outs are back in the suite (rows 6.2 and 6.3).

**Cost.** One more survey for such a class.
