# A looping trace went one round past its start

- **Found by** the model tester `assayer` (`trace-loop-goes-past-start`).
- **It showed** as a hop too many, if the trace began at a linked port. The end, `loop`, was right.
- **Cause.** The start always counted as before the first link, and so as another state than the same port later on.
- **Fix.** A start at a linked port has crossed a link.
- **Test.** `a_loop_through_the_start_of_a_trace_ends_there`.
- **Cost.** None.
