# A gated replay hangs on two lines with one `seq`

- **Found by** the model tester `proctor`.
- **It shows** as a `replay --if-safe` that never ends, if only the first line has an `after`, and that never comes.
- **Cause.** The second line was recorded, but the first went on waiting for its `after`, and the second's verdict waited behind it. The first guess, from reading, had been that the second was held and never said so.
- **Fix.** A held line is looked at again when its `seq` is used up, and is then refused.
- **Test.** `a_gated_replay_ends_although_a_rival_takes_the_seq_of_a_held_line`.
