# Installing a gated step erased the next one for its prefix

- **Found by** a model tester (`wires`: `first-gated-step-erases-second`).
- **It showed** as a real loop that the gate had passed, with no fault.
- **Cause.** One operation was awaited for each key, and any write of the key ended the wait.
- **Fix.** All are awaited in their order. A write that is one of them ends the wait up to that one, and isn't reported.
- **Test.** `installing_a_gated_step_leaves_the_next_one_for_its_prefix`.
- **Left.** Steps that end where the router already stands count as installed, so each is then reported as it happens. So is a step by a group.
