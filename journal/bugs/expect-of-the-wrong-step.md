# A finding got the `expect` of another change

- **Found by** the model tester `sirens` (`busy-expect-borrowed`, `busy-expect-lost`).
- **How it showed.** A null route was set while its prefix was down, and 16 port changes followed. It then paged or not by their `expect`, and not by its own. The silence was new with [inherited excuses](expect-lost-with-its-cause.md).
- **Cause.** Only the last 16 steps that touch a header were kept, and the oldest of them was taken to have brought the finding.
- **Fix.** `growth/heirs.rs` closes in on the step, until the finding is absent just before it and present just after.
- **Tests.** `paging::outages::a_null_route_has_the_expect_of_its_own_change_...`.
- **Cost.** Up to five more readings of the headers' rules in a round.
