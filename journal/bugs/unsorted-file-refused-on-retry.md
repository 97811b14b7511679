# The retry of a file that wasn't in `seq` order was refused

- **Found by** the model tester `notary`.
- **It showed** as `refused` for a recorded line, "undone" by another of its own file. A failover alone could bring that about.
- **Cause.** Which line was later went by its place in the file, also where the lines had `seq`s.
- **Fix.** Under the same key or attempt, numbered lines go by `seq`.
- **Test.** `a_file_that_is_not_in_seq_order_passes_again_under_its_key`.
- **Cost.** None.
