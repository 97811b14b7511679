# An agent that started afresh after an edit dropped changes, and marked nothing

- **Found by** a model tester (`wires`: `edit-hides-loop`). A fix of this round had made it.
- **It showed** as brief loops that were in no report.
- **Cause.** The time between was marked only if `status` happened to list the switch as stale.
- **Fix.** The agent marks it from where its own reports ended.
- **Test.** `an_agent_that_starts_afresh_after_an_edit_marks_the_time_between`.
- **Cost.** Each agent that an edit concerns sends one change that is `unknown`.
