# A gated change was taken for a refused report

**Found by** the model tester `gate`.

**How it showed.** A switch's report 1 was refused. An unrelated gated change with `seq` 1 passed on that blind switch and ended its blind spot, and the gate then passed a loop.

**Cause.** Only changes that the gate had numbered were known to be no reports. Any other paid for the report whose `seq` it had.

**Fix.** Every gated step takes the `seq`s from its switch's debts before it pays, so it pays only by the same operations or as a resync. Dry runs, plans and gated edits ask the same code. The first fix still let a numbered change close the gap before a held report, because the gate's random tests did that. The model tester `gate2` then passed a loop that way. Now no gated change passes on a blind switch that lacks a report, and those tests close such gaps by reports.

**Tests.** `crates/cluster/tests/fleet/gate_blind.rs`.

**Cost.** A report whose operations were unreadable can't be made up for through the gate, except by a resync.
