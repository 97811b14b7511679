# A border's default route made every link's null route page

- **Found by** the model tester `warden`. [An earlier fix](local-hides-outage.md) made it.
- **It showed** as two pages and a failing `audit` in a healthy network, whose spines null-route the links' range.
- **Cause.** A declaration counted only if every switch that delivers the address declares it, and a default route out of an edge port delivers every address.
- **Fix.** Only a switch that claims the address counts: it delivers it, and has a route to it longer than /16 or /48 (`Local::is_claimed_by`).
- **Not chosen.** The most specific delivering route, since a dead link has none but the border's. A route as long as the declaration, since two /25s would then hide another's /24.
- **Tests.** `the_loss_of_a_link_pages_nobody_although_a_border_has_a_summary_of_it`, and the end of `a_local_prefix_needs_no_route_but_can_still_loop_or_end_dead`.
- **Cost.** The tables can't tell a summary from a subnet that is as wide. See [what a false declaration can still hide](false-link-hides-wide-subnet.md).

**Open** (`narrow-summary-makes-links-page`, found by the model tester `sentry`). Under a summary longer than /16, or /48 in IPv6, a lost link still pages: a fixed length can't tell a summary from a subnet. With one declaring switch no rule can: the same tables show a false link inside another's subnet, where a page is right.
"Unless a declarer delivers it by a longer route" would let a switch hide another's subnet by adding routes for its halves, and would page for every link that is down. So it wasn't built. Test: `known_issue_nor_does_it_under_a_narrow_summary`.
