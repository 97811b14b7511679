# A gated change was taken for a refused report

**Found by** the model tester `gate`.

**How it showed.** A switch's report 1 was refused. An unrelated gated change with `seq` 1 passed on that blind switch and ended its blind spot, and the gate then passed a loop.

**Cause.** Only changes that the gate had numbered were known to be no reports. Any other paid for the report whose `seq` it had.

**Fix.** Every gated step takes the `seq`s from its switch's debts before it pays, so it pays only by the same operations or as a resync. Dry runs, plans and gated edits ask the same code. The first try also kept a switch blind whose held report waited for a numbered gated change. The random tests of the gate showed that senders close their own gaps that way, so that still counts while no refused report is owed and nobody vouches for the switch.

**Tests.** `crates/cluster/tests/fleet/gate_blind.rs`.

**Cost.** A report whose operations were unreadable can't be made up for through the gate, except by a resync.
