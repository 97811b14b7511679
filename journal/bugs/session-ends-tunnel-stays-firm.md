# A tunnel stayed firm after its port had lost its last BGP route

- **Found by** the model tester `cooper`. 6bcf5df9, which spares a BGP leaf a pass over all routes at each event, made it.
- **It showed** as `delivered` for a dead tunnel, for 39 s until the next comparison. A floating static route was left, to a spine with `arp_ignore` at 2.
- **Cause.** The agent lowered everything only for the routes of a port that had no session, so it saw one begin, but not end.
- **Fix.** The lowering counts the daemon's next hops on such a port. The agent takes off those that each event may have removed, and lowers everything when none may be left (`Router::discount_hops`).
- **Test.** On a real kernel, `a_tunnel_that_needs_a_session_for_arp_is_doubted_once_the_last_daemons_route_goes`.
- **Cost.** A pass over all routes each time that as many of such a port's routes have changed as it has. That is each change, for a port with only one.
