# The retry of a file that wasn't in `seq` order was refused

- **Found by** the model tester `notary`.
- **It showed** as `refused` for a recorded line, "undone" by another of its own file. A failover alone could bring that about.
- **Cause.** Which line was later went by its place in the file, also where the lines had `seq`s.
- **Fix.** Under the same key or attempt, numbered lines go by `seq`.
- **Test.** `a_file_that_is_not_in_seq_order_passes_again_under_its_key`.
- **Cost.** None.
- **Left,** found by the model tester `warden`: with no key, the lower `seq` is still called `undone` (`known_issue_a_file_that_is_not_in_seq_order_passes_again_with_no_key`). No fix was built.
  The higher one has had its answer by then, so whoever installs lines as they pass would put the lower one on top. It errs on the safe side, and a key or a sorted file avoids it.
