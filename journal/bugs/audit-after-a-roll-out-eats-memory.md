# After an ACL roll-out, an audit took memory by the square of the switches

**Found by** the model tester `audits`.

**How it showed.** With 40 new denies on half of 6,000 leaves, the cluster's own audit passed 2 GiB.

**Cause.** It gathered all the members of a zone for each mark, and dropped the repeats last. On few cores, the roll-out itself took as much: each deferred step's snapshot kept its own copy of 40 long lists of marks, which the limit on snapshots didn't count.

**Fix.** It gathers zones, and lists their members when a cube's turn comes. Copied lists count towards the limit on snapshots.

**Tests.** In `crates/compare/tests/memory.rs`: `a_roll_out_and_its_audit_copy_no_list_of_marks_for_each_switch`.

**Cost.** Fewer steps of such a roll-out are open at once, so the changes behind them wait sooner.
