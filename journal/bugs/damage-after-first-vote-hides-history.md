# A disk that was damaged after its first vote never rejoined

**Found by** the simulation: `log`, seed 208, one of 300.

**How it showed.** A node that had begun on an empty disk, and was then damaged, said that it held another log. It waited for an operator. Nothing was lost.

**Cause.** A joining node writes its vote and then its log's identity. The damage cut the segment between them. A vote and a snapshot with no identity is how 0.5.0 and earlier left a disk.

**Fix.** A damaged disk with a snapshot and no entries names no log, just as one that has lost its vote too. Writing the identity first wouldn't do, since that is how an unfinished restore looks.

**Test.** `a_disk_that_is_damaged_between_its_first_vote_and_its_history_rejoins` plays that seed.

**Cost.** Such a disk of 0.5.0 or earlier is no longer told from another log's.
