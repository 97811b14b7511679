# NAT and marks on the output hook were passed over

**Found by** the model tester `imports`.

**How it showed.** A router sent its own packets elsewhere by DNAT in `OUTPUT`, or by a mark and an `ip rule`. `trace` was sure of the plain route.

**Cause.** `nat` chains on that hook were skipped, and the others were read only for tunnels' packets.

**Fix.** The chains are walked once more for the router's own packets. Those that come out rewritten, or with a mark that changes an `ip rule`'s test, are unmodelled.
Following them was rejected: the kernel looks up a route both before and after, and the model has one lookup.

**Tests.** `crates/feeds/tests/feeds/own_packets.rs`.

**Cost.** On such hosts, changes of those packets' paths are `unknown`. Forwarded packets' traces stay firm.
