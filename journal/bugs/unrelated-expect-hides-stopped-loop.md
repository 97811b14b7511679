# A filter's `expect` hid the loss of another prefix

- **Found by** the model tester `klaxon`. A loop paged. Its switch set a filter for another prefix, with a blanket `expect`. A null route stopped the loop, and all was resolved, with the prefix lost everywhere.
- **Cause.** `meant_by` and `hear_later_steps` took all of a filter's `expect` to speak for the loops of its switch.
- **Fix.** An entry that meets a filter which the change sets speaks only for what the two share.
- **Tests.** `loops::a_filter_for_another_prefix_excuses_no_stopped_loop` and `a_filter_that_stops_a_loop_…` in `tests/tracking/paging`.
- **Cost.** If a filter stops a loop only after a rewrite, or by replacing one with another match, a blanket `expect` no longer excuses the loss. One that names just the lost prefix does.
- **Relatives.** Ports, groups and deleted filters have [their own fix](blanket-expect-hides-stopped-loop.md). So has [an ingress's expected withdrawal](withdrawal-put-back-hides-stopped-loop.md).
