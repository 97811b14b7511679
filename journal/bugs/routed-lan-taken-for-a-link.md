# A server LAN that its two routers route across was taken for a link

- **Found by** the model tester `steward`. [An earlier fix](lan-taken-for-a-link.md) had covered only LANs with no next hop across them.
- **It showed** as `safe` for the loss of the servers' only way out, and as no page for a null route to them. One router had a backup route by the other.
- **Cause.** A next hop made the subnet a link, whose ports are no entries and whose addresses nobody needs a route to.
- **Fix.** If either router has a neighbour entry for a third party in the subnet, the segment is a shared one. Each interface stays an edge port, and gets a further port for the other router.
- **Test.** `a_lan_that_two_routers_route_across_is_no_link_if_a_host_has_answered_there` in `crates/feeds/tests/feeds/cabling.rs`.
- **Cost.** Separate imports may give different networks, if only one has heard a host.
- **Left.** With no such entry, the dumps are those of a link with a wide subnet (`known_issue_a_lan_whose_hosts_no_dump_lists_is_no_link`).
