# Three losses and one outage that no rule can prevent

These are rows 1.1 to 1.3 and 3.4 of the known bugs, which models listed from the code and the manual. **None is mended.** A change is acknowledged on two disks of three, or three of five, and gateways and verifiers store nothing.

| case | why there is no fix |
|---|---|
| Old copies of most disks | The change may have been on just those. If all processes restarted too, every byte is as it was after a power cut at the time of the copies, from which the log must go on. So it can't even be detected |
| A recovery from a minority | The change was on a majority, and may have been on just the lost one. The log does notice, and waits for the operator to give those disks up by name. Acknowledging on every disk would stop the log at any one failure |
| A restore | It is for when no disk is left, and a backup can't hold what came after it. Nor can it name that. Other nodes' disks that do survive keep it in `set-aside` |
| A drill at the cluster's own addresses and name | Its folder is what a restore on a replacement machine makes. Only a later change in the real log shows that the operator didn't mean it. The real data is in `set-aside` |
| Of three nodes, one is down and another restarts | A and B acknowledge a change while C lags. A goes down, and B starts on a copy from before the change. B and C then hold and hear exactly what they would had there been no change. To go on in the second case is to lose it in the first. Five nodes ride this out |

**What could still be done,** though it would bring nothing back. A gateway or verifier that runs through a rollback of most disks knows a later position, and could say so, as it does after a restore. Today it doesn't notice.
And a command could list the changes in `set-aside` that a restore gave up.

**Tests.** `upkeep::losses` in the command tests has the four losses, each expected to fail. `a_log_node_back_on_an_old_disk_loses_no_acknowledged_change` plays the last row's first case, in which the wait is right.
