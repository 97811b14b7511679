# A log node that comes back with an old or empty disk

## The problem

A and B hold an entry, and C lags. A stops, and B restarts on last week's disk. In plain Raft, B votes for C, and the
entry is gone although it was acknowledged. With the guard below taken out (`hopcheck-sim log --bug trust-own-disk`),
27 of 60 seeds failed: 12 by a wrong read or a changed entry, and the rest by never coming back.

The node is started by the same command as ever, and an old disk is a perfectly consistent one.

## Options

| | Empty disk | Old disk | Why not |
|---|---|---|---|
| Tie the node's id to its folder, and rejoin as a learner under a new id | Safe | **Unsafe**: the old folder has the right id | Also needs a membership change, so a quorum |
| A counter of starts, recorded by peers | Safe | Unsafe if the copy is from the latest start | A volume snapshot is just that |
| Compare inodes and times with those stored | Safe | Misses a rollback of the volume | A guess, in the one place that can't have one |
| A mark in shared memory, written before each acknowledgement | Safe | Safe, unless the node moves away and back | State outside the data folder, and no help after a reboot |
| Don't vote until a leader confirms | Safe | Safe | Nobody can ever lead after all three restart |
| **Ask the peers, at every start** | Safe | Safe | A restart needs both peers |

The first five were rejected on paper. None was built.

## The choice

Every promise that counted was made in a quorum, so some other member of that quorum knows of it. The node waits until
the silent nodes and itself no longer make a quorum, adopts the highest vote it heard, and takes the latest entry it
heard of as a floor for its own votes. Peers answer from their disks before they have joined themselves, so first boot
and a restart of all three are the same case as any other.

Two rules were added once that was written down:

- A learner may be alone in having the last entry. Nobody could then be elected, so only voters' entries count for the floor.
- The floor may be an entry that its holder loses in a crash, unsynced. Nobody could then be elected. Any later round of
  answers is as valid as the first, so the floor may fall.
- With two empty disks the rule would happily elect the third node, and silently lose what only those two had. Each disk
  records whether it has ever caught up, and a quorum of those that haven't stops the log until an operator decides.

## What it costs

With one node down, a restart of a second stops the log until the first is back or `hopcheck log recover` is run. Plain
Raft would go on. No rule can do better from the disks and the network alone: to B and C this case looks exactly like
the trap. So a deployment now has [five log nodes](log-outages.md#a-restart-with-one-gone).

## Recovery starts a generation

A recovered log may be shorter than one on a node that returns later. Raising the term stops that node from winning, but
not from keeping a snapshot of the abandoned history. So the high half of the term is a generation, and a node that
meets a later one sets its data aside. It is taken from the clock, because a backup can't know the generations since.

## A mistake

At first a node dialled both the address in its cluster file and the one in the log, so that either could be stale. A
copy of a cluster's folder, started on other ports, would then have reached the original. The file now wins.

## Verifiers that outlive the log

A restore, a recovery, or a start on three empty disks gives old positions to new steps. The manual said to restart every
verifier afterwards, as its second step. Left running through a restore, verifiers kept a route that the backup lacked:
one change got no answer, and the next was called `unsafe` for a black hole that only the lost route made wanted. Even
with the manual followed, a change that came between the two steps could get such a verdict, and it was stored.

| option | why not |
|---|---|
| Drop the replicas when the term goes back | It needn't go back. A term is the index of a leader's first entry, and in that run it rose from 40,565 to 40,570 |
| Drop a replica that is ahead of the leader | It stops being ahead as soon as the new log has as many steps |
| Stop the verifier, as a log node of an old generation stops | It has no disk to protect, so it may as well go on |

So a leader names its lineage on each link: the log's generation, and the time of its founding, since a new log's
generation is 0 again. A verifier that hears another drops its replicas. A log node supplies none until it has heard its
peers. Gateways need nothing: they keep only what is unanswered, and get the network anew from each leader.

With the drop taken out, the test of a restore gets `safe` for a new loop. The test of three empty disks passes even so,
because a new log's first word to a verifier is an empty assignment. The time of founding covers that word being lost with
its link, which no test arranges.

Having heard its peers once was not enough. A node that ran on through a restore, out of the other log nodes' reach but within the
verifiers', gave them the lost tables, and a new loop was `safe`. So a verifier names its leader's lineage when it asks. Building
only from the leader would have done too, but would put every rebuild on the busiest node.
