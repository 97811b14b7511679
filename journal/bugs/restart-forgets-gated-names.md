# An agent's restart lost a gated filter's id, and what the router did meanwhile

- **Found by** the model tester `pilot`, and by reading.
- **It showed** as a `delete_filter` that passed the gate and altered nothing, and as a null route on a gated prefix that stayed out of the cut for `--install-within-s`.
- **Cause.** The agent took only groups from the record, and couldn't tell a route that waited for its step from one that had been rewritten.
- **Fix.** It also takes the recorded filters whose ids no lowering makes, and reads the tables from before the latest changes (`agent/src/inheritance.rs`). A route that is neither as it was there nor at a gated step
  is the router's own doing. A step that a report has replaced is no longer awaited either.
- **Tests.** In `agent::controllers`: `a_gated_filter_keeps_its_id_through_a_restart`, `an_earlier_agents_id_for_a_filter_is_not_kept` and `what_the_router_did_to_a_gated_prefix_while_no_agent_ran_is_in_the_resync`.
- **Cost.** One or two more questions at the start. A controller's id that begins like the agent's own, with a word such as `nft` or `route`, is still lost. A route with a step by a group is awaited as before.
