# Installing a gated step erased the next one for its prefix

- **Found by** a model tester (`wires`: `first-gated-step-erases-second`).
- **It showed** as a real loop that the gate had passed, with no fault.
- **Cause.** One operation was awaited for each key, and any write of the key ended the wait.
- **Fix.** All are awaited in their order. A write that is one of them ends the wait up to that one, and isn't reported.
- **Test.** `installing_a_gated_step_leaves_the_next_one_for_its_prefix`.
- **Tried first.** Steps that ended where the router stood counted as installed. The test failed on that once, on busy cores, and `steps_that_end_where_the_switch_stands…` shows it for certain.
- **Left.** A step by a group is reported as it happens.
