# A false link hid the loss of a /16

- **Found by** us, as the cost of [an earlier fix](link-null-route-pages-after-upgrade.md).
- **It showed** as a clean audit and no page, once a spine had called a rack's /16 its link.
- **Cause.** Any route of that width was taken for a summary, which claims nothing.
- **Fix.** A summary is wider than the links in it. So a route also claims its addresses if one declaration covers it all. The from-scratch checker now has its own copy of the rule.
- **Tests.** `a_false_link_hides_no_outage_of_a_very_wide_subnet` and `so_it_does_if_the_prefix_is_as_wide_as_a_summary`.
- **Cost.** A whole range of links that is declared as one prefix must be declared by a border that delivers a summary of it, too.
- **Parts.** False links for the halves of such a subnet hid it too. Now one switch's declarations count together, down to 1/256 of the route (`LocalPrefixes::fill`). That takes nine look-ups for a class unless the route's last part is declared, and 511 at most.
  A part that is left out shows the outage by itself. The tests are `nor_do_false_links_for_its_parts` and `so_it_does_if_each_half_of_such_a_prefix_is_called_a_link`.
- **Open.** Links that are narrower, or that several switches declare, give the tables of true links under a border's summary, where a page is wrong (`known_issue_nor_do_those_of_two_switches`).
  So do links that name just the part that is lost. An address behind a NAT has no route to claim it by.
