# A management port that doesn't route was a black hole

**Found by** the model tester `imports`.

**How it showed.** Every leaf with `no ip routing vrf MGMT` had a standing fault.

**Cause.** Its packets met the discard for "forwarding is off". They were denied only on transit switches.

**Fix.** Elsewhere they are denied in each family that the port doesn't forward. Denying all would give filters, and so premises, to switches that have none.

**Tests.** `crates/feeds/tests/feeds/cabling/healthy.rs`.

**Cost.** One more filter on such a switch.
