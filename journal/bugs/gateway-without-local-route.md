# A gateway that had lost its `local` route was taken to answer ARP

**Found by** the model tester `cables` (`gateway-without-local-route`).

**How it showed.** After `ip route del local 10.2.11.1 table local` on a spine, no packet arrived, and `trace` said `delivered`.

**Cause.** Only packets to the address itself were in doubt. But the kernel answers ARP only for an address with a `local` route.

**Fix.** The router declares IPv4 that arrives by that port unmodelled.

**Test.** `a_gateway_needs_its_local_route` in `crates/feeds/tests/feeds/gateways.rs`.

**Cost.** `unknown` on that port even if its neighbours use another of its addresses.

**Then** a gateway that is a /32, or is on another interface than the linked port, was still followed. A router now declares each such address, and its neighbours doubt the routes that have it as their gateway (`so_does_one_on_another_interface`).
