# A step that the router takes while no agent runs isn't reported

- **Open. Found by** a model tester, as a loop that was hidden. A model developer found this likely cause by reading, and has shown it only in the reporter's tests.
- **It shows** as a cut with the second of two gated steps that end where the router stood, while the router has the first. A running agent [reports that step](first-gated-step-erases-second.md). It ends after `--install-within-s`.
- **Cause.** Installations aren't recorded. So the new agent sees the same record and router as if the first step had been installed in its time, and the second were yet to be.
- **No fix was tried.** Reporting it would take every such second step out of the cut at a restart, and stop the gate for its packets.
- **Test.** `known_issue_a_step_that_is_taken_while_no_agent_runs_is_reported`, which is expected to fail.
