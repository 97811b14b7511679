# One decision about damage

**The problem.** CI failed once in the scrub's test. Only the scrub waited for whole peers before stopping the node. A snapshot met the damaged file first and stopped the node at once, while a peer was down, and so stopped the log.

**The design.** Every reader reports to `log/src/damage.rs`. The node hands over, goes on voting and applying, and stops once all other voters are whole. Of two damaged nodes the lower id goes first. A sole node stops only if its own log can mend it.

**Options not built.** Snapshots of a damaged ledger would bound memory, but a new checksum could pass the damage off as the truth. Stopping at a bound on memory would lose the quorum sooner than running out does.

**Numbers.** The new test has a backup meet the damage first. It fails on the earlier build with CI's error. It and the unchanged old test passed 120 runs of 120, twelve at a time on four cores.

**A wrong guess.** The first drafts of the test damaged only the base's segments, which a checkpoint had already replaced.
