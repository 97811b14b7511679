# A change was recorded after a switch on its way had gone blind

**Found by** the model tester `gate`.

**How it showed.** A report was refused while the verifiers judged a gated change. Seconds later the change was recorded as `safe`, and it looped with the refused route.

**Cause.** A round read the blind spots once, and nothing looked at them again.

**Fix.** Each entry and dry run keeps the blind switches that it was judged with, and is judged again if another is blind when it is decided. That alone starves a change in a wave, where some report is always held for a moment. So after two more rounds a hold of under a second no longer counts, and any other cause gives `unknown`. Such a report came after the change was asked about, as if the network had delayed it a little longer.

**Tests.** `crates/cluster/tests/fleet/gate_blind.rs`.

**Cost.** Up to two more rounds for a change while switches go blind, and one reading of the blind spots each time that the line is decided.
