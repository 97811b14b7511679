# Installing a gated step erased the next one for its prefix

- **Found by** a model tester (`wires`: `first-gated-step-erases-second`).
- **It showed** as a real loop that the gate had passed, with no fault.
- **Cause.** One operation was awaited for each key, and any write of the key ended the wait.
- **Fix.** All are awaited in their order. A write that is one of them ends the wait up to that one, and isn't reported.
- **Test.** `installing_a_gated_step_leaves_the_next_one_for_its_prefix`.
- **Tried and undone.** Steps that end where the router stands count as installed, and the test failed on that once. Awaiting them too kept the agent quiet about a real loop
  (`pilot`: `undone-step-swallows-write`), which is worse. The two cases look the same to the agent.
- **Second fix.** Since nothing tells them apart, both are served. The write is reported with a firm verdict, and the route is then unmodelled until the remaining steps have followed, the wait is over, or a report
  is `unsafe` (`agent/src/undone.rs`). The test is `the_gate_is_unsure_of_a_route_between_steps_that_end_where_the_router_stood`, and the reporter has more.
- **A second reader's finds in that** (a model). It left out ports, filters and groups, and a restart forgot the steps. The doubt now follows from what the router shows, for any key, and an agent finds the steps again in the record.
  The tests are in `reporter/gated_tests.rs`, and `the_gate_is_unsure_of_a_filter_between_such_steps_and_through_a_restart`. None has steps for a group.
- **Cost.** A router that by itself does what was gated and taken back has that prefix `unknown`, or for a port all its packets, until the first comparison after `--install-within-s`.
- **Third fix.** Any `unsafe` report ended the doubt (`lineman`, a model, by reading). Now only one from before the rule does, since a fault that is found while the rule stands isn't hidden by it.
  A test of all short histories showed three more ways for the last step to leave the cut, now closed: a write that came before the steps were read passed the last step like it, not the first; a step that was gated
  amid others and altered nothing in the record was missed; and a restart dropped all steps of a route that had moved. The tests are in `reporter/gated_tests/steps.rs`. See also [finished-steps-stay-in-doubt](finished-steps-stay-in-doubt.md).
- **Fourth fix,** of two ways that were left.
  - An `unsafe` step ended the rule so that its fault would page, and the later steps were then out of the cut. But alerts take no account of unmodelled rules, so the rule now stays.
    The test is `an_unsafe_step_pages_and_the_gate_stays_unsure_of_the_next`. It costs this: until the next step or the end of the wait, the gate passes no repair of those packets.
  - A gated change could come between a step's report and its rule. They now have one time, and the first is sent last, so the cluster holds the other and places both in one go. A resync has the rule in itself.
    The test is `no_gated_change_comes_between_a_steps_report_and_its_doubt`, against a model of the log. A write of over 56 MiB is too large to be held, and goes as before.
- A step by a group is reported as it happens.
