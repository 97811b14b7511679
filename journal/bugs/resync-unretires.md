# A resync, or a route to an uplink, makes a retired prefix page (partly open)

- **Found by** the model tester `bugler`. Two prefixes loop, and one is retired with an `expect`. When the other is mended, the retired one pages.
- **Cause.** Since 2f760abe more changes count as [putting a withdrawal back](withdrawal-put-back-hides-stopped-loop.md). That goes by their operations, not by whether the prefix loops again.
- **Fix.** A route to a group that the same change leaves empty, as a resync does, puts nothing back.
- **Open.** It still pages if its null route gives way to a route that leads to another switch's, or if other switches resync without theirs.
  No fix was tried. Those rules stay, since without them a real rollback hides an outage.
- **Tests.** `stops::a_resync_puts_back_no_route_…` and `stops::known_issue_a_retired_prefix_pages_…` in `tests/tracking/paging`.
- **Cost.** None known.
