# What no disk can show

A model went through the log's assumptions again, to see whether each could be mended. For each one below there are two runs that leave
every reachable node with the same bytes, and have opposite right answers. So the only other choice is to wait in both.

| case | the run that looks the same | what hopcheck does |
|---|---|---|
| Most disks are replaced by older copies, and every gateway and verifier forgets too | All lost power when the copies were taken, and were started later | Goes on. Waiting would stop every cluster after every power cut. Any survivor that knows more halts the log |
| Given-up machines with the old file reach only each other | They are a majority that is cut off from one node, and nobody has recovered | Goes on, as Raft must. They stop on first hearing of the new log, and a gateway with the new file never follows them |
| A restore or a recovery loses later changes | | The operator chose the source, and the changes are on no disk that it may use. `status` and `log lost` name them |
| History outgrows `max_mib` | | The operator's limit wins, since a full disk would stop the log. `status` says so, and no answer is wrong |
| One of three is gone, and another restarts | The one that restarted is an old copy, and it and the silent one acknowledged changes that the third lacks | Waits. A mark of a clean stop wouldn't help, as copies of stopped machines have it too |
| A sole node restarts with new nodes in its file, and they are silent | It is a copy from before the log grew, and they hold later changes | Waits, until they answer or leave the file |
| Every disk is lost, and with it the revocations | Nothing was ever revoked after the backup | Takes them from any running gateway or log node, and from the administrator's own file |
| The last block of a sole node's live segment is lost | Power failed during its last write | Cuts it off. After a clean stop a further file could tell them apart, which isn't built. With peers, the node asks them at every start |

[An unnoted commit](bugs/old-disk-overwrites-an-unnoted-commit.md) and [a chosen disk](bugs/chosen-disk-outvotes-acknowledged-changes.md) each leave one more such case.
