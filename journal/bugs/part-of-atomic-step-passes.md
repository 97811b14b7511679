# A line of an atomic step passed again alone, although its own step had replaced it

- **Found by** the model tester `notary`.
- **It showed** as `safe` and exit status 0 for a line that loops.
- **Cause.** Only later positions were searched for what had undone a copy.
- **Fix.** The search goes by `seq`. A later line of the same step excuses the copy only if it is sent again behind it.
- **Test.** `a_line_of_an_atomic_step_passes_again_only_with_the_line_that_replaces_it`.
- **Cost.** One more look-up for each switch of a copy that has later changes.
