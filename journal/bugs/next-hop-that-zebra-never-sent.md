# Routes whose next-hop object never came were left out

- **Found by** a model tester (`feeds`: `fpm-unknown-next-hop`).
- **It showed** as a router with no routes, and a real loop with no verdict.
- **Cause.** An unknown id gave no next hops, which reads as a dead route. A group lost its missing members, and a route stayed a black hole after its next hop was mended.
- **Fix.** A missing object is unmodelled, and a route keeps its own type (`next_hops.rs`).
- **Tests.** `agent::zebra::a_route_is_unmodelled_until_its_next_hops_have_come_and_then_follows_them`.
- **Cost.** None.
