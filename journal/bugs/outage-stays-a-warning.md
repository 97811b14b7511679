# A live prefix behind an undeclared port stayed a warning

- **Found by** the model tester `sirens` (`outage-stays-warning`).
- **How it showed.** A route out of an undeclared port paged as a `warning`. Its prefix was then announced, and no `critical` alert fired. That was new with the warning.
- **Cause.** An alarm's severity was decided once, and the alarm held its root cause's alert back.
- **Fix.** `growth/undeclared.rs` notes which of such a cause's listed destinations are delivered. The cause fires as `critical` for those, beside any warning.
- **Tests.** `paging::outages::a_route_out_of_an_undeclared_port_becomes_critical_...`.
- **Tried.** Going by the audit's witness alone, which speaks for one destination. Firing at once, which paged twice for a change that had a verdict.
- **Cost.** Those destinations are looked at after each audit.
- **Left.** A destination that a broad cause doesn't list.
