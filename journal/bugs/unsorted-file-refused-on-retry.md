# The retry of a file that wasn't in `seq` order was refused

- **Found by** the model tester `notary`.
- **It showed** as `refused` for a recorded line, "undone" by another of its own file. A failover alone could bring that about.
- **Cause.** Which line was later went by its place in the file, also where the lines had `seq`s.
- **Fix.** Under the same key or attempt, numbered lines go by `seq`.
- **Test.** `a_file_that_is_not_in_seq_order_passes_again_under_its_key`.
- **Cost.** None.
- **With no key,** the lower `seq` was still called `undone`, as the model tester `warden` found. Copies that are looked up together now go in `seq` order (`a_file_that_is_not_in_seq_order_passes_again_with_no_key`).
- **My first fix** let any numbered copy be excused by a line above it. A test showed that to be wrong: over HTTP, answers come in the file's order, so a sorted file that was sent again in reverse passed. The line must have been above it in the first submission too.
- **Left.** If the higher `seq` comes so much earlier that it has had its answer, the lower one is still `undone`, since whoever installs lines as they pass would put it on top. A key or a sorted file avoids that.
