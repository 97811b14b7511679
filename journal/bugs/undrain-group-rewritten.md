# The agent rewrote a controller's group under a gated undrain

- **Found by** the model tester `envoy`. 75740fe5, the fix of [group-keeps-dropped-next-hop](group-keeps-dropped-next-hop.md), made it.
- **It showed** as a `set_group` without a port that was down, just after a controller had gated that port's repair and a route by the group. The gate then passed the deletion of the route beyond that port.
- **Cause.** The route was only awaited. Its old ports looked like the group's less a dead one, so `Names::follow_links` took it to have dropped that. So did a route that a gated plan had drained, and was yet to put back.
- **Fix.** A route with a step still to come takes no port out of its group (`Awaited::unfinished_routes`).
- **Tests.** `a_route_that_is_yet_to_join_its_group_takes_no_next_hop_out_of_it`, `nor_does_one_that_a_plan_has_drained_and_is_yet_to_put_back`.
- **Cost.** If the port stays down, and the route already has the group's other ports, the agent sees no installation. After `--install-within-s` it logs an error, and reports the `set_group` then.
