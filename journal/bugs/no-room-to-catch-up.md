# A returning log node needed room for two histories

**Found by** the model tester `disks` (no-room-to-catch-up).

**How it showed.** A follower with the advised room was down while the history turned over. The leader's snapshot never fitted beside its own, and the cluster stayed without redundancy.

**Cause.** A node dropped its snapshot only once it had the next.

**Fix.** When a snapshot fails for lack of room, the node stops Raft, deletes its log and rejoins as an empty disk. It does so only if all of these hold:

- Its log ends before the snapshot does, so all that it has is in the snapshot or can never be committed.
- A majority of the voters, not counting itself, have just reported that they hold the snapshot's last entry.
- Some of the snapshot fitted, and the rest would in place of its own. A disk that is full for another reason keeps its copy.

**Why it is safe.** With three nodes both peers have every entry that it gives up, and with five, three of the four. So each is still on a quorum. Its votes are covered as any empty disk's are, by [the floor](rejoin-floor.md).

**Tried and failed.** At first a snapshot that was being built when the folder was emptied was put into the new one, where it took the room (1 of 18 seeds). A build now belongs to one opening of the folder, and numbers aren't used again.

**Tests.** The simulation's `room`: `small_disks`, and `needed_copies` for a node that must keep its log.

**Cost.** Until it has caught up the node counts as a lost disk, so with three nodes the loss of another then needs `log recover`.
The simulation, which harms one disk at a time, counts it so too. At first it didn't, and a seed of `the_cluster_keeps_its_promises` damaged a second disk 49 ms after such a deletion.
