# One old disk overwrote two current ones

**Found by** the model tester `power`.

**How it showed.** All nodes lost power just after a commit. Copies of all disks from before it were started, and elected a leader. When two current disks came back, the old one's later term cut the change from both.

**Cause.** Only a stored note of a commit showed a fork, and that note is written later than the acknowledgement.

**Fix.** A starting node works the note out from its peers' reports, before it takes on any later vote. An entry that a quorum stores beside a vote for the leader that wrote it is committed, by Raft's own argument. It also takes over a peer's note.

One case is left. The change is on just one current disk of three, with no note, since the other copy was on the disk that stays old. That equals a run in which the change was never committed and the *other* current disk is the old copy, where the later term is right. Only syncing a note before each acknowledgement would tell them apart. That doubles every commit, for a case that takes most disks rolled back and run, so it wasn't done.

**Tests.** `unnoted_commits` in the simulation's `restores`, and `rejoin/tests.rs`.

**Tried.** One more sync before a term's first acknowledgement doesn't help: the copy can be taken at any time within a term.

**Cost.** None.
