# Errors that could be waited out stopped a log node, and damage didn't

**Found by** the model testers `disks` (full-then-stops, many-watches, unreadable-snapshot), `clients` (watchers-use-up-leaders-files),
`record` (leader-dies-on-retention) and `operator` (backup-meets-damage).

| how it showed | cause | fix | test |
|---|---|---|---|
| A node exited when its disk got room again | Its own snapshot was interrupted by the leader's, and any failed build was fatal | An interrupted one is put off | `an_interrupted_snapshot_is_taken_later` |
| One leader after another exited under 1,100 watches | Each watch takes a file, and a log node neither raised its limit nor kept any back | It raises the limit, and gives requests half of it and watches three eighths. A watch past that is refused | `watches_leave_a_log_node_the_files_that_it_needs` |
| New leaders exited after an outage | Retention dropped the steps that they were reading back | Retention waits for a leader's long reads | `history_that_is_held_is_dropped_only_afterwards`, for the hold alone. The race itself has only the tester's script |
| A missing snapshot file was tried for ever, and a bad byte failed every backup in silence | Only a failed checksum on the way to a peer counted as damage | Every transfer treats a missing, unreadable or bad file as a start does, and stops the node. A backup then tries the next leader | `a_backup_that_meets_damage_stops_that_leader_and_comes_from_the_next` |

**Cost.** A bound on watches, and a backup can stop a leader whose copy is damaged.
