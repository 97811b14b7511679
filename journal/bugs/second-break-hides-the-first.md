# A second break on the only way to an address hides the first (partly open)

- **Found by** a model developer, who had the random test of paging count the translated address as tor1's own. 18 of 4,500 seeds then had it cut off with no page.
- **How it shows.** A change cuts off an address that only a distant switch sends to, and the verdict's witness is another. A second switch then breaks the same path, which is safe. Nothing pages while both stand.
- **Cause.** A dry run is made on the latest tables, and takes back only what the change's own switches have done since. With the second break left in, the address isn't delivered either way.
- **Fix.** In a network that rewrites destinations, a black hole's alarm that has ended gets an heir (`alarms/second_breaks.rs`). Its dry runs also take back what up to 16 other switches have done since, with their links' ports.
  It pages only for a header that its own change cut off, and that no audit lists. Nine of those seeds are left, so the test's model is as it was. In the three that were read, a waiver covered the address that it is translated into.
- **Tried.** Taking back only the link ports that the change's own switches have shut mended 5 of the 18. An heir that also followed what audits list paged twice for one outage.
- **Cost.** Up to eight more dry runs for each such alarm, and 16 of those alarms at once. Stored sequels have the optional field `is_wide`.
- **Left.** There is no heir if the change is over 4,096 steps old (`known_issue_nor_does_it_in_a_busy_log`). A resync or an edit isn't taken back, and eight other losses hide this one.
- **Test.** `outages::a_second_break_…` in `tests/tracking/paging`.
