# A false link hid the loss of a /16

- **Found by** us, as the cost of [an earlier fix](link-null-route-pages-after-upgrade.md).
- **It showed** as a clean audit and no page, once a spine had called a rack's /16 its link.
- **Cause.** Any route of that width was taken for a summary, which claims nothing.
- **Fix.** A summary is wider than the links in it. So a route also claims its addresses if one declaration covers it all. The from-scratch checker now has its own copy of the rule.
- **Tests.** `a_false_link_hides_no_outage_of_a_very_wide_subnet` and `so_it_does_if_the_prefix_is_as_wide_as_a_summary`.
- **Cost.** A whole range of links that is declared as one prefix must be declared by a border that delivers a summary of it, too.
- **Open.** False links for the parts of such a subnet give the tables of true links under a summary (`known_issue_nor_do_false_links_for_its_parts`).
  Asking whether they fill it would read all of them for each of their classes, and leaving one address out would defeat it. An address behind a NAT has no route to claim it by.
