# One old disk overwrote two current ones

**Found by** the model tester `power`.

**How it showed.** All nodes lost power just after a commit. Copies of all disks from before it were started, and elected a leader. When two current disks came back, the old one's later term cut the change from both.

**Cause.** Only a stored note of a commit showed a fork, and that note is written later than the acknowledgement.

**Fix.** A starting node works the note out from its peers' reports, before it takes on any later vote. An entry that a quorum stores beside a vote for the leader that wrote it is committed, by Raft's own argument. It also takes over a peer's note.

**Tests.** `unnoted_commits` in the simulation's `restores`, and `rejoin/tests.rs`.

**Cost.** None.

## The case that is left, and why no fix is possible

A and B acknowledge a change while C lags, and the power goes before either notes the commit. **Old copies of both A and B** are started, and elect a leader. Then A's current disk is put back, and the later term cuts the change from it.

**One old disk can't do this.** To cut the change takes a leader that lacks it. A starting node takes its floor from every peer that may have been in a quorum with it, and votes for nobody behind that.
So a leader without the change needs every disk that had it to be old at one time. The simulation's `forgotten_entries` and the promise check's `OldDisk` try the single old disk.

**The change is lost before the current disk returns.** The old copies hold the very bytes of a power cut at the time of the copy, so they must go on, [unless a gateway or verifier remembers more](../what-no-disk-can-show.md).
They then give the change's position to another, and acknowledge that. No log can hold both. What remains is only whether A's copy is erased, or kept for the operator. We worked through four ways to keep it, on paper:

| way | why it fails |
|---|---|
| One more sync before a term's first acknowledgement | The copy can be taken at any time within a term |
| A note of each commit on a quorum, before the acknowledgement | It doubles every commit, and B and C still go on without the change, as a majority that agrees. A would wait with its copy, as it does today when it has the note |
| Wait whenever a returning disk has entries that a later term would cut | Every leader that dies under load returns so. Each crash would need an operator |
| Each start stores a random id, which peers remember, and a node waits if most disks lack the ids that it heard | It tells the runs apart only if most current disks return together. With A alone, all disks read as if A were an old copy with an entry that was never committed, and such a node must catch up by itself |

## The erasure is mended

All four ways try to tell this return from an ordinary one, and that isn't needed. A node now keeps **every** entry that a later leader overwrites, in a small file in `set-aside`, synced before the record that drops it. `log lost` lists them.
An entry can go in two ways, and both are covered: a truncation, and a snapshot that takes the place of the whole log. The second is the likely one here, since old copies may run for long before a disk returns.

| not chosen | why |
|---|---|
| Set the whole log aside, by hard links | `log lost` would need no new code. But each crash of a leader under load would pin a whole history on its disk |
| Keep only the latest such copy | The next crash would erase it |

The file has no names of switches. `log lost` takes them from the log around it, as they were just before the first overwritten step.

**Cost.** A crash of a leader under load leaves a file of its last entries, and three more syncs when it rejoins. A node that [deletes its data to make room](../../docs/storage.md#retention) for the leader's still keeps nothing.

**The loss itself has no fix,** by the argument above: the copies can't be told from a power cut, must go on, and give the position out again.

**Test.** `an_entry_that_a_run_on_older_copies_overwrites_is_set_aside`, in the simulation's tests, takes the place of the expected failure. It demands that the log loses no other entry, and that this one is in the file after a power cut.
