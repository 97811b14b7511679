# With one node silent, a drill displaced data and a restore didn't

**Found by** the model tester `quorum` (drill-follower-displaces, restore-with-one-gone), in [the fix for histories](history-identity.md).

| how it showed | cause |
|---|---|
| A drill's follower took the place of a disk with a later change. A node that lagged set its data aside for it | Only the restore's author counted as a disk that may have had a later change |
| After a restore by the manual with one of three nodes gone, the other waited for an operator | The same rule took the restore for a drill |

**Fix.** A node that has heard of no later change starts over for a restore in three cases.

| case | why no change is lost by mistake |
|---|---|
| The holders and the silent nodes are no majority | A later change is on two disks of three, or three of five. So one is on a node that was heard, and isn't a holder |
| The holders are a majority | They go on without this node, which only keeps its data in `set-aside`. With five nodes and one gone, a fourth could otherwise never come back |
| The author is heard, is still `Chosen`, and its folder is where it was restored | That is the manual's restore, which gives up all that came after the backup. A drill that has run is no longer `Chosen`, and a spare folder has moved |

`log restore` writes the folder's path to `log/restored`. If that is missing or differs, the node waits and erases nothing.

**What is left.** A backup is restored with the cluster's own file and path, and isn't started. The cluster goes on. Then that disk takes a node's place, while the other holder of the later changes is silent and
the third node has none of them. To the two that run, this is in every byte a restore with one node gone, so no rule can give both what they need. The changes stay on the silent node, which refuses to start over.

**Tests.** `a_drills_follower_displaces_nothing_while_a_peer_is_silent`, `a_restore_into_a_spare_folder_displaces_nothing_while_a_peer_is_silent`,
`a_majority_goes_on_after_a_restore_and_the_third_node_joins_later`, two in `rejoin::tests`, and the simulation's `restores_by_a_majority`.

**Cost.** One small file.
