# The gate passed any change to a group that an agent had replaced

- **Found by** a model tester (`wires`: `gated-group-is-gone`, `installed-filter-called-missing`). A fix of this round had made the first.
- **It showed** as a recorded `set_group` that looped real pings. A `delete_filter` went unjudged likewise. A filter for a source alone was called missing.
- **Cause.** The agent deleted a controller's group or filter once it had its own copy, so a later change under that name altered nothing. It compared matches field by field.
- **Fix.** It reports the router's tables in the controller's names (`agent/src/names/mod.rs`), and compares matches by their headers.
- **Tests.** `a_route_goes_on_by_a_controllers_group`, and `a_gated_filter_keeps_its_id_and_only_a_missing_one_is_flagged`, which used to demand that the id goes.
- **Cost.** An agent reads its switch's groups when it starts.
- **Left.** A restart loses a filter's id, if it was gated longer ago than `--install-within-s`: the record doesn't say whose an id is, and to keep every recorded id would keep stale ones of the agent's own.
  `a_gated_filter_keeps_its_id_through_a_restart` is expected to fail. A restart while a `set_group` is awaited reports that group's routes by their present ports.
- **A tester's finds in the fix** (`pilot`), both mended and in the reporter's tests. After a restart a flap took a route from its group (`flap-takes-route-from-group`). A filter of the other stage confirmed a gated one (`filter-confirmed-by-other-stage`).
