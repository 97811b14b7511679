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
- **Left.** The rule follows the write as a change of its own, so a gated change can come between the two. A restart within the wait brings back a doubt that an alarm had ended. A step by a group is reported as it happens.
