# What no disk can show

A model went through the log's assumptions again, to see whether each could be mended. For each one below there are two runs that leave
every reachable node with the same bytes, and have opposite right answers. So the only other choice is to wait in both.

| row | case | the run that looks the same | what hopcheck does |
|---|---|---|---|
| K1 | Most disks are replaced by older copies, and every gateway and verifier forgets too | All lost power when the copies were taken, and were started later | Goes on. Waiting would stop every cluster after every power cut. Any survivor that knows more halts the log |
| K3 | Given-up machines with the old file reach only each other | They are a majority that is cut off from one node, and nobody has recovered | Goes on, as Raft must. They stop on first hearing of the new log, and a gateway with the new file never follows them |
| K4 | A restore or a recovery loses later changes | | The operator chose the source, and the changes are on no disk that it may use. `status` and `log lost` name them |
| K5 | History outgrows `max_mib` | | The operator's limit wins, since a full disk would stop the log. `status` says so, and no answer is wrong |
| K65 | One of three is gone, and another restarts | The one that restarted is an old copy, and it and the silent one acknowledged changes that the third lacks | Waits. A mark of a clean stop wouldn't help, as copies of stopped machines have it too |
| K66 | A sole node restarts with new nodes in its file, and they are silent | It is a copy from before the log grew, and they hold later changes | Waits, until they answer or leave the file |
| K73 | Every disk is lost, and with it the revocations | Nothing was ever revoked after the backup | Takes them from any running gateway or log node, and from the administrator's own file |
| | The last block of a sole node's live segment is lost after a crash | Power failed during its last write | Cuts it off. A clean stop notes where the segment ends. With peers, the node asks them at every start |

[An unnoted commit](bugs/old-disk-overwrites-an-unnoted-commit.md) (K2) is a sequel to the first row.

## What no node can tell of its callers

| row | case | the run that looks the same | what hopcheck does |
|---|---|---|---|
| K70 | A gateway's or log node's credential records any change, or a verifier's gives a false verdict | The node itself does its job with that credential. The brief's nodes crash, and don't lie: to outvote one takes signed changes from every client, and three verifiers for each verdict | Each service is for one role, and at a gateway a node's credential only reads. Any credential can be revoked |
| K71 | A switch's credential reports false tables, a narrow `expect`, or a small local prefix | The switch has those tables, its operator means that fault, or it has that subnet. hopcheck has no other view of it, and the operator chose which switches the credential speaks for | Believes it of those switches only. A blanket `expect` or local prefix needs a right of its own |
| K84 | A gated file with no key, not in `seq` order, is sent again, and its lower `seq` comes seconds after the higher | Only the higher line is retried, so it can't wait for ever. Later, someone sends the lower one by itself. Whoever installs lines as they pass would put it on top of the higher | Calls the lower one `undone`, which is true. Copies that come together, or under a key, [pass](bugs/unsorted-file-refused-on-retry.md) |
| K85 | A keyed retry comes after retention | A new change under a key that was never used. To tell them apart, every key must be kept for ever, on a disk of bounded size. The operator sets the retention | Remembers a key for at least as long as the history. A line with a `seq` is never recorded twice |
| K89 | `replay` gives up a line whose outside sender has paused | That sender never sends, and the replay must end | Answers `unknown` (`held`). [Its own processes](bugs/replay-gives-up-on-its-own-process.md) wait for each other |
