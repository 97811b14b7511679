# A rule for source ports that no tunnel's packet comes to made the overlay `unknown`

- **Found by** the model tester `joiner` (`sport-doubt-above-accept`). 3a4701f4 made it.
- **It showed** as an `unknown` trace, though an earlier rule accepted all VXLAN, or the rule was in the far end's forward chain.
- **Cause.** The doubts stood above all of the switch's filters.
- **Fix.** Each stands just above the first filter that takes either header. At first it stood above the one for the modelled header, so that a permit by hand below the drop hid it. The model tester `glazier` found that (`a_permit_by_hand_below_such_a_filter_leaves_the_doubt`).
- **Tried,** on paper: copies of the shielding filters above the doubts. They would outlast a deletion by hand of the originals.
- **Test.** `such_a_filter_casts_no_doubt_on_what_an_earlier_one_takes` in `crates/feeds/tests/feeds/tunnels.rs`.
- **Cost.** None.
- **Left.** The doubt stays for the destinations that no earlier rule takes, since a tunnel may end at a router with no dump. So a new route is still `unknown`, unless the accept names no destination. Doubts about which of several interfaces a packet comes out of a tunnel by still stand above all filters.
- **Open,** found by `glazier`. Under an accept for all of a tunnel's packets there is no doubt, so deleting that accept by hand is `safe` (`known_issue_such_a_filter_is_in_doubt_once_the_accept_above_it_is_lifted`). No fix was tried: a hidden unmodelled rule would make that healthy switch page.
