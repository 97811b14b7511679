# A broad root cause hid a second outage, and forgot a blanket expect

- **Found by** models, who left two expected failures in `tests/tracking/paging`.
- **How it showed.** A cause with more prefixes than an audit lists had paged. A safe change began to deliver one more, which was lost in the same way, and nothing paged.
  And a blanket `expect` that had added to such a cause was forgotten after 20,000 changes, so its losses paged.
- **Cause.** Gains were sought only in the list, and excuses only among the recent steps.
- **Fix.** `growth/unlisted.rs` tries the routes that have begun to deliver. A cause keeps the positions of the last eight steps whose `expect` it had to narrow.
- **Tests.** `a_second_outage_that_a_broad_root_cause_does_not_list_pages_too` and `so_it_does_long_after_its_change`.
- **Cost.** While a broad black hole is open, each round of the tracker reads its steps once more, and looks at up to 1,000 more headers.
- **Ports.** A prefix that only a port's coming up delivers wasn't tried. Now the routes out of such ports are (`so_does_one_that_begins_to_count_when_a_port_comes_up`). That costs a read of up to 250,000 rules in each round that has such a port and a broad black hole.
- **Groups and filters.** The model tester `herald` made a prefix count by a `set_group`, by deleting a filter, and by a port beside 1,100 routes of an uplink group, which filled the list.
  Now groups are resolved to their ports, and a switch whose filters changed has its delivering routes tried after the others (`so_does_one_that_a_group_or_a_filter_makes_count_…`). Such rounds have that read too.
- **Left.** Routes past those rules: the ledger can't read one switch's routes without all the others' (`known_issue_so_does_one_whose_route_is_past_…`). Nor are more than 1,000 routes tried in a round.
