# The gate passed a shut whose packets looped by the default route

**Found by** the model tester `agent`.

**How it showed.** A rack's port was shut with an expected black hole. After `ip link set down`, real packets looped between the leaf and its spine.

**Cause.** Linux takes a shut port's routes away. The model keeps them, and loses their packets at the port.

**Fix.** Each port of a router, in any format but OpenFlow, has a premise with its dumped state. Once it is shut by hand, a route with no other port is unmodelled if a shorter or hidden one, other than a null route, would take its packets. So are the port's own link subnet and a filter that forwards by it. So are the far end's, on Linux only with `ignore_routes_with_linkdown`. This is worked out from the present tables, so it covers routes by hand, and an agent still lowers one prefix at a time. A shut that also deletes those routes is firm.

**Not taken.** Letting the routes fall back in the model: `set_port` also stands for a lost carrier, where Linux keeps them. A premise for each route: every router with a default route would lower all its routes at each event. Leaving a link's own subnet out: its packets can loop like any others.

**Tests.** `crates/feeds/tests/feeds/reserves.rs`, the random `a_flushed_route_is_in_doubt_just_while_another_would_take_its_packets` in the engine's `premises.rs`, and `a_shut_under_a_default_route_is_firm_once_it_deletes_the_ports_routes` on a real kernel.

**Cost.** Under a default route, a bare shut is `unknown`, even for a drained link. If such a shut is reported with no agent, its loss warns as unmodelled and doesn't page. A base has one more premise for each port. That is stored as a multipath premise for the port `NAME (flush)`, which 0.7.0 reads and passes over.

**Left,** by reading. Routes that a daemon or a next-hop object withdraws at a Linux far end, and a port that was dumped as down and then opened and shut by hand.
