# A gated replay hangs on two lines with one `seq` (open)

- **Found by** the model tester `proctor`.
- **It shows** as a `replay --if-safe` that never ends, if only the first line has an `after`, and that never comes.
- **Likely cause,** by reading. The second line is never called held, so the replay never gives the first up.
- **No fix was tried,** for lack of time. So there is no cost.
- **Test.** `known_issue_a_gated_replay_gives_up_a_held_line_that_has_a_rival`.
