# The entries in memory grew with the history

**Found by** the model tester `disks`. With changes that don't compress, a node held 30 MiB of entries where the manual says 1 MiB.

**Cause.** The next snapshot was due after as many bytes as the last one wrote, plus up to a quarter. What it wrote was the entries since the one before, so each interval was longer.

**Fix.** Half of what it wrote, between the setting and twice that. **Cost:** more snapshots while checkpoints are large.

**Test.** `snapshots_of_entries_that_do_not_compress_come_no_further_apart_with_time`.
