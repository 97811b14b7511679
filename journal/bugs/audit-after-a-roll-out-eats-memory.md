# After an ACL roll-out, an audit took memory by the square of the switches

**Found by** the model tester `audits`.

**How it showed.** With 40 new denies on half of 6,000 leaves, the cluster's own audit passed 2 GiB.

**Cause.** It gathered all the members of a zone for each mark, and dropped the repeats last.

**Fix.** It gathers zones, and lists their members when a cube's turn comes.

**Tests.** In `crates/compare/tests/memory.rs`: `an_audit_after_a_roll_out_lists_each_zone_once`.

**Cost.** None.
