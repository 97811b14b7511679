# A gNMI switch's recursive next hops had no premise

**Found by** the model tester `connect9` ([find 5](../finds/connect9/FINDS.md)). [The importer of FRR](recursive-routes-have-no-premise.md) had the same mistake.

**How it showed.** A gated change moved the route to a loopback. It was `safe` and clear, and a route with that next hop then looped.

**Cause.** The proxy resolved the address by the switch's routes, and recorded only the ports.

**Fix.** Each resolved address gets a premise that its route leaves by the same ports, for both families of its VRF. It changes in the same report as the groups that rest on it.

**Left.** A premise casts doubt only in its own VRF, so it misses routes whose next hop is resolved in another. That needs a new kind of premise, which is a stored format, and wasn't tried.

**Tests.** `a_change_by_hand_that_would_move_a_recursive_next_hop_is_not_safe` in `crates/hopcheck/tests/cli/proxy`, and in `crates/proxy/src/aft/tests.rs` `a_recursive_next_hop_has_a_premise_that_follows_its_route` and the expected failure after it.

**Cost.** Such a change by hand is `unknown`, and every shard follows that switch's routes. A next hop that names its interface has no such cost.
