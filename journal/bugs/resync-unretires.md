# A resync, or a route to an uplink, makes a retired prefix page (open)

- **Found by** the model tester `bugler`. Two prefixes loop, and one is retired with an `expect`. When the other is mended, the retired one pages.
- **Cause.** Since 2f760abe more changes count as [putting a withdrawal back](withdrawal-put-back-hides-stopped-loop.md). That goes by their operations, not by whether the prefix loops again.
- **Tried and undone.** A route to a group that the same change leaves empty, as a resync does, put nothing back. The model tester `sexton` filled the group one change later, and an outage went unpaged
  (`a_route_to_a_group_that_is_filled_later…`).
- **Open.** It also pages if its null route gives way to a route that leads to another switch's, or if other switches resync without theirs.
  No fix was tried. Those rules stay, since without them a real rollback hides an outage.
- **Tests.** `stops::known_issue_a_resync_puts_back_no_route_…` and `stops::known_issue_a_retired_prefix_pages_…` in `tests/tracking/paging`.
- **Cost.** None known.
