# An alert for two ports ended with the first, if its dry runs were too complex

- **Found by** a model developer, who left an expected failure.
- **How it showed.** One change discarded two TCP ports of a prefix. When the shown one was mended, the alert ended.
- **Cause.** The search that stands in for a dry run varied only the destination, and skipped filters that have none.
- **Fix.** It also tries a header within each filter that the change wrote or replaced.
- **Test.** `outages::a_loss_of_two_ports_pages_until_both_are_back_…` in `tests/tracking/paging`.
- **Cost.** Up to twice as many headers for each filter.
- **Left.** Parts that only other changes' filters tell apart aren't tried, and nor are a group's or a port's destinations. `outages::known_issue_so_does_one_of_two_ports_…` shows the first.
