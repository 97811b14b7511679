# A neighbour that doesn't answer ARP was taken to

**Found by** the model tester `wires`.

**How it showed.** The gateway was the neighbour's loopback, and the neighbour had `arp_ignore=1`. All pings were lost, and `trace` said `delivered`.

**Cause.** The setting wasn't read, and a `FAILED` entry never counted over a link.

**Fix.** A port's declaration tells its neighbours of `arp_ignore` and `arp_filter`, and a route to a gateway that it may not answer for is unmodelled. A `FAILED` entry counts too, unless the gateway is on the linked port and only `arp_ignore` 1 or none applies.

**Test.** The first two in `crates/feeds/tests/feeds/gateways.rs`, and `a_port_that_answers_only_some_arp_requests_is_declared_so` in `crates/hopcheck/tests/cli/agent/ports.rs`.

**Cost.** An interface is a stored format, so the setting is a further entry in the list, not a field. The kernel doesn't announce it, so an agent sees a change at its next reading or comparison.
