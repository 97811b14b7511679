# Installing a gated step erased the next one for its prefix

- **Found by** a model tester (`wires`: `first-gated-step-erases-second`).
- **It showed** as a real loop that the gate had passed, with no fault.
- **Cause.** One operation was awaited for each key, and any write of the key ended the wait.
- **Fix.** All are awaited in their order. A write that is one of them ends the wait up to that one, and isn't reported.
- **Test.** `installing_a_gated_step_leaves_the_next_one_for_its_prefix`.
- **Tried and undone.** Steps that end where the router stands count as installed, and the test failed on that once. Awaiting them too kept the agent quiet about a real loop
  (`pilot`: `undone-step-swallows-write`), which is worse. The two cases look the same to the agent. So the test has no such steps now, and `known_issue_steps_that_end_where…` shows that case for certain.
- **Left.** That case. A step by a group is reported as it happens.
