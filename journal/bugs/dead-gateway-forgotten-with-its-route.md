# A dead gateway was forgotten while its route was away

- **Found by** the model tester `splicer`. The last fix of [busy-dead-gateway](busy-dead-gateway.md) had made it (61271c7b).
- **It showed** as `delivered` once the route came back, until a packet asked for the gateway again.
- **Cause.** A failed neighbour whose entry was gone was forgotten if it was no route's next hop at that moment.
- **Fix.** It is kept if it has been one since it failed (`agent/src/observer/mod.rs`).
- **Test.** `a_dead_gateway_is_remembered_while_its_route_is_away`.
- **Cost.** A gateway that is retired while it is dead keeps a few bytes until its link goes down.
