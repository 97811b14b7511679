# A route that was unmodelled for a moment paged as a lost destination

**Found by** the model tester `wires`.

**How it showed.** A neighbour lacked a gateway's address for two seconds. When it came back, the unused part of an aggregate paged as critical, for good.

**Cause.** Under its rule, an unmodelled route was `deliver`. So the end of the rule lost addresses that nothing had ever delivered.

**Fix.** A route to gateways on linked ports goes over those links, under the same rule, also when it has a further port that the network lacks. No path changes when the rule begins or ends.

**Test.** `a_gateway_that_turns_up_loses_nothing_that_its_route_seemed_to_deliver` and `a_route_keeps_its_links_when_it_gains_a_port_that_the_network_lacks` in `crates/feeds/tests/feeds/gateways.rs`.

**Tried.** On paper: not paging for what only a stand-in had delivered. That silences a real outage when a GRE route is withdrawn, or when a stand-in has briefly hidden a lost prefix.

**Cost.** An audit follows such a route, though the gateway may drop its packets sooner. It says that there are unmodelled rules, as before.

**A next hop that zebra has yet to send.** The agent now leaves such a route as it last reported it, under the rule. The test is `agent::zebra::a_route_stays_as_it_was_until_its_next_hop_has_come`.

**Tried, for a route with no past.** In the import of a healthy fabric of five switches, one spine's routes were given each other stand-in. With `deny` the audit had an `inconsistent` fault, and with `discard` 12 black holes. With those of its routes left out, so that shorter ones decide, the audit had a black hole too. Only `deliver` raises no false alarm while the rule stands.

**Still open.** Other unmodelled routes are still `deliver`: one that has only ports which the network lacks, one over a shared segment to a gateway that no neighbour has, or one whose next hop is lacking in a dump or in an agent's first tables. An aggregate's unused part can page while it is such a route, but [no longer afterwards](../claims-under-unmodelled-routes.md). `known_issue_a_route_whose_next_hop_is_yet_to_be_told_delivers_nothing` in `crates/feeds/tests/feeds/open_bugs.rs` shows the stand-in.
