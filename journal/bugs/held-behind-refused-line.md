# A line stayed held behind one that had been refused

- **Found by** the model tester `warden`. [An earlier fix](given-up-lines-overtaken.md) made it.
- **It showed** when a keyed file's held line was sent again with a typo. The next line was `held` at each retry.
- **Cause.** The leader stopped waiting for a line only if it reached the gate.
- **Fix.** A refusal by the gateway or the leader ends the wait too.
- **Test.** `a_held_line_that_comes_again_and_is_refused_holds_up_no_later_one`.
- **Cost.** `Refused` has the line's attempt.
