# A gated filter that was installed was flagged as missing

- **Found by** a model tester (`feeds`: `gated-filter-called-missing`).
- **It showed** as an error in the agent's log, and `agent` in the `meta` of the change that deleted it.
- **Cause.** Filters were compared by id, and no controller can foretell the agent's ids. Groups had the same fault.
- **Fix.** Both are confirmed by content, and then give way to the agent's copy.
- **Tests.** `agent::controllers::a_gated_filter_gives_way_to_the_agents_copy_and_only_a_missing_one_is_flagged`.
- **Cost.** None. A filter that the agent lowers to several is still flagged.
