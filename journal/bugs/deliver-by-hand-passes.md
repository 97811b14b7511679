# A `deliver` by hand passed the gate under a forward chain

**Found by** the tester `premise`, a model.

**How it showed.** One of two routers that both forward no HTTP took an address as its own. The gate recorded that as `safe`, and `trace` said `denied`. From a second dump it is inconsistent. Likewise (`null-route-in-link-subnet`), a deleted null route left its address to a link's subnet, and `trace` said `delivered` where a rule drops it.

**Cause.** The filters make way for the addresses that are the router's own in the dump. Only rules that tell leaving ports apart had premises. And the premise of a route that no rule acts on admitted the `deliver` around it.

**Fix.** Any rule after the lookup, and any policy routing, gives the premise `onward`, within the one prefix that holds all that those rules act on. Each own address there must stay as it is. So must a route inside a subnet that a rule acts on. Other routes may change freely, so the agent still lowers each by itself.

**Left out.** Rules that act only on packets from a management port. Every imported spine has one, and no new loopback there could pass the gate. So a trace from that port to an address that was added by hand says `denied`.

**Tests.** Three in `by_hand.rs` of `feeds`: for a forward chain, for policy routing, and for an address that falls to a link's subnet.

**Cost.** On such a router, a change by hand that adds or removes an own address is `unknown`, and can't pass the gate.

**Then** the model tester `sentry` found that with policy routing and a rule for a leaving port, the gate still recorded such a `deliver` as `safe` (`deliver-passes-beside-port-rule`). That router got the premise `by` in place of `onward`, and `by` admits a `deliver` where it asks for no port. Now it gets both, at each prefix that has either, so up to twice as many. Test: `policy_routing_beside_a_rule_for_two_ports_is_in_doubt_for_a_taken_address`.
