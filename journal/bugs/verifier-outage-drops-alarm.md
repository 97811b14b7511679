# An outage of the verifiers dropped an alarm for good

- **Found by** the model tester `scribe`. A filter had lost a prefix everywhere, and nothing paged.
- **Cause.** A dry run that no shard was there for timed out, and counted as too complex. The search that follows then tried only a few addresses of routes, and forgot a waived witness that still stood.
- **Fix.** Time counts only while every shard has a replica. The search tries filters' destinations too, each in all the parts that other rules divide it into, and a waived witness is kept.
- **Tests.** `paging::an_alert_outlasts_an_outage_of_the_verifiers_…` among the command tests; `cases::each_part_of_a_route_is_tried_…` and `so_is_each_filter` in `tests/tracking/paging`.
- **Cost.** In an outage each round waits a second for its dry run, and other dry runs wait behind it. A search reads up to 200,000 rules more a round.
- **Left.** If a dry run really is too complex, headers that differ from the witness in other fields than the destination aren't tried (`known_issue_a_loss_of_two_ports…`).
