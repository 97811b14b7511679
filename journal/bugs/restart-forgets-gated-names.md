# An agent's restart lost a gated filter's id, and what the router did meanwhile

- **Found by** the model tester `pilot`, and by reading.
- **It showed** as a `delete_filter` that passed the gate and altered nothing, and as a null route on a gated prefix that stayed out of the cut for `--install-within-s`.
- **Cause.** The agent took only groups from the record, and couldn't tell a route that waited for its step from one that had been rewritten.
- **Fix.** It also takes the recorded filters that stand for one of the router's whose own id isn't recorded, and reads the tables from before the latest changes (`agent/src/inheritance.rs`). A route that is neither as it was there nor at a gated step
  is the router's own doing. A step that a report has replaced is no longer awaited either.
- **Tests.** In `agent::controllers`: `a_gated_filter_keeps_its_id_through_a_restart`, `an_earlier_agents_id_for_a_filter_is_not_kept` and `what_the_router_did_to_a_gated_prefix_while_no_agent_ran_is_in_the_resync`.
- **A second reader's finds in the fix** (a model), mended and in `reporter/gated_tests.rs`. An id such as `route leak` was taken for the agent's own, by a list of first words. A filter that the router had added
  again took the id of a gated deletion, and so left the cut. After a resync had reported the router's own route, the next restart erased a later gated step for it.
- **Left.** A gated route that was installed, and put back while no agent ran, looks as if it were yet to be installed, and stays recorded for `--install-within-s`. Only a report of each installation could tell.
  `known_issue_an_installed_route_that_goes…` shows it. No fix was tried, for this reason: the record and the router are the same in both histories, so the agent would have to record each installation. That takes the `seq` which a controller that gates, installs and gates again
  is about to use, so one of the two would often be refused, and a refused report makes the switch blind. An agent that is killed just after the installation would still leave no trace.
- **Cost.** One or two more questions at the start. An earlier agent's id stays on a rule that has moved to another chain meanwhile.
