# A sole log node waits for one that is only in its file

**Found by** the model tester `quorum` (growth-begun-then-restart). **Not mended.**

**How it shows.** log2 is put in log1's file, and log1 restarts before log2 has ever run. It waits.

**Why it must.** Take a log that did grow to two and recorded more. log2 is down, and log1 starts on a copy of its disk from before the growth. It has the same disk and file as above, and hears the same silence.
If it goes on, it gives the lost positions to other changes, within the same history. One old disk must lose nothing, and that outranks a wait which ends as soon as log2 is started.

**Rejected on paper.** Going on when the silent nodes are no majority is just the case above. Inodes and times miss a rollback of the volume. A mark outside the folder is gone
at a reboot, and gateways forget the members when they restart.

**What was done.** The message advised `log recover`, and now says to start the new node, or take it out of the file. The manual's steps edit the running node's file last, and it now says why.

**Test.** `known_issue_a_sole_log_node_restarts_with_a_new_one_in_its_file` is an expected failure. `a_copy_of_its_disk_from_before_the_log_grew_loses_nothing`, beside it, has the other side on real processes.

**Checked again** by a second model developer, who found no way round: the two starts have the same inputs, so any rule that lets the first go on lets the second lose acknowledged changes.
