# A test of a bridge's gateways relied on the kernel's caches

**Found by** CI, at a load of 800.

**How it showed.** `a_gateway_on_a_bridge_is_unmodelled_only_if_it_was_on_the_member_that_died` waited in vain for the gateway on the live member.

**Cause,** by reading. The test pinged it once, before its cluster started. Linux drops a neighbour that has been idle for 60 s, once all namespaces together have over 128. Nothing then places the gateway on a member, and the agent rightly calls it unmodelled.

**Fix.** The test pings again, but only if the kernel has lost one of the two entries. It now also demands that the dead member's gateway is still unmodelled.
