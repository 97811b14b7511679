# The cluster file names the log

## The problem

Each founding, restore and recovery already began a log with an identity of its own. But which of two logs should win was
guessed, from clocks, addresses, who was silent, and a file that noted where a folder had been restored. Each guess had a story in which it was wrong, and each story had a test
that was expected to fail:

- A drill at the cluster's own addresses displaced the real log (L6), and a real restore waited beside a drill's folder (L70).
- Nodes that had been given up ran their old log again, and a gateway that started then followed them (L9, L10).
- A drill under the real name posted to the real webhooks (L64).
- Disks that were all rolled back lost changes in silence (L2), and no loss could be listed (L5).

The guesses couldn't be mended. A drill's folder and a restored one can be equal byte for byte, so only the operator knows which is which.

## The design

`log restore` and `log recover` write `log_id` into the cluster file. The rules are in `rejoin` (`step_into`, `old_file`) and in the uplink's `Lead::objection`.

| question | chosen | instead of | why |
|---|---|---|---|
| The key | `log_id` | `log`, as on paper | `[log]` is a table already |
| Which file is out of date | Ids are ordered. A new one is above the file's and the disk's, whatever the clock says | "The disk's log descends from the named one" | A second restore may be of a backup from before the first, so it descends from nothing that the old file names. A wrong clock can now only make a node wait |
| When the file is read | Every 100 ms, on a thread of its own | When a node hears another id | A node that was given up may hear nobody, and must still stop once it has the file |
| A node with the old file | Waits if a peer holds a later log *and* has a file that names it | Going on, since "any other log is an empty disk" | What it acknowledged would be lost when the file arrived |
| The same, if the peer only names it | Goes on | Waiting | One wrong file would stop the whole cluster |
| A drill | An entry that `restore` logs in the same write as its vote | A prefix of the id, so that a drill could displace nothing | A recovery of a drill must displace the drill's other disks |
| A rollback | The peer answers `Lead` with the last position that it heard. The leader confirms its office, logs a mark, and no leader serves that lineage again | Only ending the term | The next leader would serve a gateway that had restarted. Without the confirmation, a deposed leader would take its successor's positions for a rollback |

The same answer to `Lead` tells a restored log how far the old one had got, which had needed a service of its own.

L104 had never been reproduced. A test now does on 0.6.0: a gateway that has followed an empty founding refuses the real log, whose members differ. It now isn't bound to a log until that has a base or a step.

## What is left

- Two narrow forks don't show. See "Comparing the logs", below.
- Machines with the old file that reach only each other are a whole cluster. Nothing that they can hear tells them otherwise.
- A backup of 0.5.0 or earlier doesn't have its cluster's name, so only its addresses are compared. 0.6.0's was thought not to, but has it in the alerts' outbox.

## The test

The simulation's `histories` now gives each machine a file of its own, and has two real uplinks. After its story it plays four incidents: a restore, a recovery, a drill's folder or an old disk, each
followed by up to 16 restarts, kills, and copies of any file that there has been. The judge keeps each acknowledgement with the log that gave it.
The floor is that copying the current file is all that the operator does, and both gateways must then be served.

800 more seeds passed, with 3,200 incidents. The test can't run on 0.6.0, which has no `log_id`. With the running node's check of its file taken out, 28 of the first 48 seeds fail.

It added more than it deleted: the guesses were about 300 lines, but the file's rewriting, the rollback's halt, the drill's mark and `log lost` are new.

## Smaller fixes beside it

| row | done | cost, or what was left out |
|---|---|---|
| A retry reached a restored log (L18, L19, L88) | A gateway names the log only while it has a leader, and our clients wait for that. For `hours` after a restore, a call with an `attempt` and no name is refused | Programs that send `attempt` must send the header too |
| A watch with no `log` missed a restore (L68) | It gets the `restored` line if the last position that it saw may have been given out twice | A watch of such a position in the new log gets it too. One that starts at a time doesn't, since that is looked up in the new log |
| Old damage was found only by a read (L7) | A daily scrub | Mending takes the disk out of the log, so a node waits until its peers are whole. Without that, two rotten blocks would stop a cluster that was running |
| Full disks couldn't be freed (L75) | The reserve was there already, but dropped files stay linked from the last snapshot, and snapshots came only as the log grew. A full node now takes one. Without that, its test on three 32 MiB disks stays stopped | It doesn't drop history beyond its settings by itself: another program's file must not erase confirmed data |

## A second reading

Another model ran real processes under load, on three log nodes and five, each machine with a cluster file of its own. It recorded every acknowledgement, and looked
for each in the tables and at its position in `watch`. The scenes were 40 failovers (kills, pauses, power cuts, empty and old disks), two restores in a row with old files and old disks,
a recovery, a drill's folder, rollbacks, and a cluster that 0.6.0 had restored. No failover looked like a rollback, and `log lost` listed every change that a restore lost.

| found | done |
|---|---|
| A rollback went unnoticed once the log had passed its old end | Peers keep their last step's time of logging too, and the leader compares it with its own step at that position. A committed step's time is the same on every node, so this can't stop a healthy log. The entry's term wouldn't do: old disks give out the same terms again. Nor would the position at which the present term began: a deposed leader may tell a peer of its successor's steps |
| A cluster that 0.6.0 restored has no `log_id`. With all its disks from before the restore, running gateways went back to the old log, and some 600 changes were acknowledged there in 3 s. By reading, 0.6.0 did the same | With no `log_id`, a node never crosses a restore or a recovery of the log that it has followed |
| The halt said "put the current disks back". Done on all nodes but one, that **erased** the acknowledged changes from them, since the old disk had won more elections. On five nodes, logs with the same last id were left with different entries | Mended for disks that have the halt. See "Marking the disks", below |
| A drill that runs with its own file at a real node's address stops the other real nodes, which take their file to be out of date. Nothing is lost | In the manual |
| `hopcheck-sim histories` printed a recovery of 0 ms | It measures the longest wait after the operator's last act |
| The scrub's test failed under load, twice | It damaged files that the node was still reading: a draft snapshot's, whose checksum then covered the damage, and probably a segment that a checkpoint was being made from. It now damages only what nothing reads |

The tests of L2, L5, L7 to L10 and L82 were each seen to fail with their fix switched off. L10 has two guards, and its test fails only without both.

## Marking the disks

A rollback forks a history, and Raft prefers the branch with the later terms, which is the wrong one. The invariant is now that **Raft runs within one branch only**.
A node that has applied the halt stores `Condition::RolledBack`, and says that it has halted only once that is synced. Marked and unmarked disks count as lost to each other when a node rejoins, and decline each other's
Raft requests. So most current disks go on beside a marked one, exactly as beside an empty one, and a sole current disk waits untouched for `log recover`.

No rule of Raft is loosened. A node only declines messages, which a network may do too, and leaves a marked disk out of its floor, as it does an empty one. A marked branch acknowledges nothing more.

| instead of | why not |
|---|---|
| Asking whether a disk has the step that the halt names | Only the ledger knows, and a node applies nothing beyond its snapshot until Raft runs |
| Setting the data aside before a log is cut back | Ordinary failovers cut logs too, and the two branches may give one id to different entries, so that nothing is cut |
| Taking a marked node out of Raft | The last follower would never learn that the halt was committed, and stay unmarked. For the same reason, a stream of appends that is open outlasts the mark |

A node that was down or cut off at the halt, or stopped before it had applied it, stays unmarked. That is the next section's subject.
The refusal of Raft requests, which matters if a marked node is left running, has no test of its own, and the simulation has no halt.

One wrong guess: a marked node first said "rolled back" whenever it waited, even for silent peers. It now does only beside a disk of the other kind.

## Comparing the logs

An unmarked disk that had followed the rolled-back log into later terms still overwrote the current ones. The invariant is now that **a node works with no peer whose log contradicts its own**, halt or no halt.
Each node stores the last entry that it knows its own leader to have committed. Reports, and the first of each stream of Raft requests, carry that and the last entry of each leader, with a hash (`fork`).
A log of a later leader that lacks a committed entry is a fork, and so are two entries under one id. Forked disks count as lost to each other, as marked and unmarked ones do.

| instead of | why not |
|---|---|
| Only refusing to cut committed entries | The old disk has by then become the floor, so the current majority can't elect one of its own. And entries under one id are never cut |
| Storing every commit | An earlier leader's entry may be committed by a later one, and a healthy log of a leader in between lack it |
| Syncing the commit before the acknowledgement | A second sync for every change. The note shares the next write, or is written alone after 10 ms |
| Dropping the mark | A comparison can't say which side is current. The mark can, and covers disks that 0.6.0 wrote |

## Remembering the leaders

That comparison went blind once the old disk had purged the entry at which the current ones end (64 MiB by default), or had held 256 elections. Two tests on real sockets and files showed it joining them again.
A log now keeps its **lineage** through purges: each leader's first and last index, and hashes of its entries 1, 2, 4, 8 and so on. The hashes matter since old disks often elect the same node in the same term again.
Each segment begins with a copy, and a snapshot comes with the leader's. A node checks a peer's latest 32 leaders against all of its own, and declines a peer whose outline stops short of its own last commit until that peer has checked.

| instead of | why not |
|---|---|
| Putting it in the snapshot's manifest | Backups would change their format |
| Storing the leader's lineage after the snapshot is installed | A crash in between leaves a gap. It is stored first, and counts from the purge that installs the snapshot |
| Sending all of it | Reports go out five times a second, and it grows by some tens of bytes with each election |

What can't be known: that a current disk had committed anything since the copy, if it has no note of that (it stopped within moments of the first commit, or 0.6.0 last wrote it), and who wrote what 0.6.0 purged.

## The recorder's G11 and G12

Three runs on 0.6.0 broke G11 three times and G12 twice. In each, the product did what its manual says, and the recorder's model is older than that.

| check | the cases | the manual |
|---|---|---|
| G12 compares a rule's value now with its value after the change | A later change had written the rule, which had the same value again | Such a rule stays as it is |
| G11 never counts later lines of the same submission | Another submission had replaced part of that later line | It then counts |
