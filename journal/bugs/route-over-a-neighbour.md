# A route over a neighbour's address left its host route wrong

- **Found by** a model tester (`feeds`: `route-over-neighbour`).
- **It showed** as `delivered` for a null-routed neighbour, until the next reading.
- **Cause.** Each prefix was lowered by itself, but a neighbour's host route depends on every route that covers it.
- **Fix.** Such a route has everything lowered again.
- **Tests.** `agent::messages::a_route_over_a_neighbours_address_takes_its_packets_and_gives_them_back`.
- **Cost.** A pass over all routes when such a route changes, as a default route does.
