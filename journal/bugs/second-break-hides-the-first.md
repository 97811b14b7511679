# A second break on the only way to an address hides the first (open)

- **Found by** a model developer, who had the random test of paging count the translated address as tor1's own. 18 of 4,500 seeds then had it cut off with no page.
- **How it shows.** A change cuts off an address that only a distant switch sends to, and the verdict's witness is another. A second switch then breaks the same path, which is safe. Nothing pages while both stand.
- **Cause.** A dry run is made on the latest tables, and takes back only what the change's own switches have done since. With the second break left in, the address isn't delivered either way.
- **Tried.** Taking back the link ports that those switches have shut as well mended 5 of the 18, and was left out. The rest need a dry run on the tables of the change's time, which the shards don't have.
- **Test.** `outages::known_issue_a_second_break_…` in `tests/tracking/paging`.
