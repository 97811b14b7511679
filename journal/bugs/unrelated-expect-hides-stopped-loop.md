# A filter's `expect` hid the loss of another prefix

- **Found by** the model tester `klaxon`. A loop paged. Its switch set a filter for another prefix, with a blanket `expect`. A null route stopped the loop, and all was resolved, with the prefix lost everywhere.
- **Cause.** `meant_by` and `hear_later_steps` took all of a filter's `expect` to speak for the loops of its switch.
- **Open.** `loops::known_issue_a_filter_for_another_prefix_excuses_a_stopped_loop` in `tests/tracking/paging` shows it.
- **Likely fix.** Narrow a new filter's `expect` to the filter's own match, in both places.
