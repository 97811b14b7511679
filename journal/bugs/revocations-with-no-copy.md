# A node that has no copy of a revocation doesn't honour it

Both were known issues of 09f60b3, and both stay open.

| it shows as | why no fix is possible | expected failure |
|---|---|---|
| A log node that starts alone, on a disk from before a revocation, answers the revoked administrator's `log status` | Its disk, its peers' silence and the caller's certificate are the same as if nobody had been revoked. So it can refuse this caller only by refusing every administrator, and `log status` of a log with no majority is how an operator chooses the node to recover from | `known_issue_a_lone_log_node_on_an_old_disk_refuses_a_revoked_credential` |
| A revocation is lost if it is newer than the backup, every log disk is lost and every node restarts | The only copy is in the `tls` folder where it was made, and nothing in the cluster can reach that. The cluster is the same as if nobody had been revoked. Voiding every credential at a restore would shut out all switches and nodes | `a_revocation_outlasts_the_loss_of_every_disk` |

The first answer has only members, addresses and indexes, and ends when any peer is heard. The second ends when `log status` is run where the revocation was made, or with a backup taken after it.
