# Installing a gated step erased the next one for its prefix

- **Found by** a model tester (`wires`: `first-gated-step-erases-second`).
- **It showed** as a real loop that the gate had passed, with no fault.
- **Cause.** One operation was awaited for each key, and any write of the key ended the wait.
- **Fix.** All are awaited in their order. A write that is one of them ends the wait up to that one, and isn't reported.
- **Test.** `installing_a_gated_step_leaves_the_next_one_for_its_prefix`.
- **Tried and undone.** Steps that end where the router stands count as installed, and the test failed on that once. Awaiting them too kept the agent quiet about a real loop
  (`pilot`: `undone-step-swallows-write`), which is worse. The two cases look the same to the agent.
- **Second fix.** Since nothing tells them apart, both are served. The write is reported with a firm verdict, and the route is then unmodelled until the remaining steps have followed, the wait is over, or a report
  is `unsafe` (`agent/src/undone.rs`). The test is `the_gate_is_unsure_of_a_route_between_steps_that_end_where_the_router_stood`, and the reporter has three more.
- **Cost.** A router that by itself does what was gated and taken back has that prefix `unknown` until the first comparison after `--install-within-s`.
- **Left.** Such steps for a port or a filter, and those that a restart comes between. The rule follows the write as a change of its own, so a gated change can come between the two. A step by a group is reported as it happens.
