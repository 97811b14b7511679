# An agent took a lost carrier for the install of a gated shut

**Found by** the model tester `connect9` (find 11).

**How it showed.** Two controllers shut the two ends of a link. The first install took the second port's carrier, and its agent confirmed the second shut. Python's `deploy` returned `passed` and never called `install`.

**Cause.** A switch's tables don't tell a shut port from one with no carrier.

**Fix.** The observer notes which links the kernel has called shut. If ports go down and none of them is, the pending values that this brings about, of ports and of routes, count as ones that the router had already. They aren't confirmed while a sender that waited has time left.

**Left,** by reading: a VLAN that goes down with its shut parent still counts as shut.

**Test.** `a_lost_carrier_is_not_the_install_of_a_shut` in `cli/agent/controllers.rs`.

**Cost.** The real shut can't be seen after that, so its sender has to confirm it.
