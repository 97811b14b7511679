# An address whose `local` route was deleted was still delivered

**Found by** the model tester `wires`.

**How it showed.** Pings to it were lost, and `trace` said that the router took them.

**Cause.** Own addresses were added for dumps of the main table alone, and for all others too.

**Fix.** Where the `local` table is dumped, a loopback's address that it lacks follows the other routes, and a port's is unmodelled. The agent takes a new address's route to have come with the address.

**Test.** `an_address_whose_local_route_is_deleted_is_not_the_routers_to_take` in `crates/feeds/tests/feeds/settings.rs`, and `an_address_is_the_routers_own_while_it_has_its_local_route` in `crates/hopcheck/tests/cli/agent/ports.rs`.

**Cost.** None.
