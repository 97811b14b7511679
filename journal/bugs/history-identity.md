# Two logs were taken for one

**Found by** the model testers `disks` (unmounted-disks) and `operator` (unmounted-disks-erased, one-disk-mounted-wrong-verdict,
drill-folder-takes-over, restore-same-second, restore-old-history-resumes, restore-on-each-node).

**How it showed.** Nodes started with no disk mounted and founded an empty log. Mounting the disks one at a time erased all three, or
spliced the two, so that a loop was `safe`. A drill's folder rolled a healthy cluster back. Restores within one second were mixed.

**Cause.** Two foundings give the same ids to different entries, and Raft compares only ids. openraft's `has_log_id` even matches any id at
or below its commit index. The only guard was the generation: a higher one always won, whoever had made it and whenever.

## The fix

- A `History` is a generation, the microsecond at which it began, and the node that began it. The first voter begins one at the founding, and
  the others adopt it. A restore or a recovery begins another. It is a record in the log, and is repeated in each segment's first frame.
- Every Raft message names it, and one of another history is declined before openraft sees it. A peer of another history counts as a lost disk.
- A disk with entries leaves its history only for a restore or a recovery that lists this node at its own address, and that is later than
  the history's beginning and than every change that the node or a peer within reach has. `set-aside` is never deleted.
- A `Chosen` disk stands in for silent peers only while no peer is whole in its history, and for none if a peer holds another.

## Why it is safe

1. *Within a history, Raft holds.* Only disks of that history vote and acknowledge in it, and it has one author, so its entry ids are unique.
2. *One history at a time commits.* A disk is in one history, and two can't both have two of three, or three of five. Histories may have different members, so where they meet this is counted by the cluster file too. A node starts Raft only
   if no quorum consists of peers that are silent, empty or foreign, so one real disk never revives a log alone.
3. *No entry crosses.* A node changes history only with no entry past the first, or after setting all aside. It doesn't do so while Raft runs: it stops.
4. *No change that is acknowledged after a restore is given up for it.* The node decides with Raft stopped, from its snapshot and all its entries,
   applied or not. Each of the two or three disks that acknowledged a later change has it, so each refuses by itself, whatever it has heard.
   With the first rule below, the rest never make a majority without hearing one of them.

**Refuted, and mended.** The model tester `histories` broke the first version three ways.

| script | the gap | the rule |
|---|---|---|
| drill-outvotes-later-change | In 4, one of the disks that had the change is the one that the drill replaced. A node that lagged then made a majority with it | A node starts over for a restore only if its holders and the silent nodes are no majority, with [two exceptions](restore-with-a-silent-node.md). A recovery has given those up by name |
| one-node-drill-takes-over | A drill of one node is its own majority | Where histories meet, a majority of the *cluster file* mustn't be silent or foreign either |
| old-copy-of-sole-voter | So is an old copy from before the log grew | A sole voter first hears the other nodes of its file |

**What it assumes.** Clocks: a restoring machine whose clock is behind the last change is refused, which is safe. One whose clock is ahead
displaces changes up to that time, which are then in `set-aside`. Only steps count as changes: waivers and alert settings don't.

**What is left.** A node with a foreign folder that it won't give up holds up a restore until it is stopped or emptied, and the message names it (`known_issue_a_restore_goes_on_beside_a_drills_folder`). A drill at the same addresses, under the same cluster name, is a restore until the real log records a change. Two logs of
0.5.0 or earlier have the same identity. A disk copied in the milliseconds between a founding and the first entry, if all other disks are empty, lends its identity to the next founding.

A restore that was cut short is undone when the folder is next opened. Otherwise its backup's members were dialled, and a drill's changes went to the original (the model tester `upkeep`, interrupted-drill-reaches-original).

**Tests.** `a_restore_that_was_cut_short_is_undone`, `rejoin::tests`, `upkeep::histories` in the command tests, and the simulation's `histories`. The old code fails 39 of its first 48 seeds.

**Tried and failed.** At first the founders held their election as soon as a majority had adopted the history. One that had yet to adopt it then
looked like a lost disk, and with one more the log waited for an operator (2 of about 1,000 seeds of `log`). The first election waits for all.

**Cost.** A new record and a longer first frame, so older releases can't open the folder. An operator must empty a foreign folder. A node waits one
election timeout before it starts over. A founding takes about 20 ms more.
