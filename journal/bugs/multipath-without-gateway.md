# Next hops with no gateway were followed over links

**Found by** the model tester `routers`.

**How it showed.** `nexthop dev up1 nexthop dev up2` was `safe`, and nobody answered ARP.

**Cause.** Only a route with one next hop had the check.

**Fix.** Each next hop has it. A host route to an address that the neighbour may have is followed, as EOS's unnumbered OSPF needs.

**Tried.** Doubting every such next hop made the loopbacks of a real EOS fabric `unknown`.

**Test.** `a_multipath_route_needs_gateways_to_cross_a_link` in `crates/feeds/tests/feeds/ports.rs`.

**Cost.** `unknown` where the answer could be wrong.
