# One disk that made no progress stopped the cluster

**Found by** the model tester `disks` (hung-disk, redundant-on-stalled-disk, load-on-full-disk, stale-supplier, full-restart, no-room-to-catch-up).

**Cause.** Only `ENOSPC` in the log's own writer counted as trouble.

| how it showed | fix | test |
|---|---|---|
| A leader with a stalled disk kept office, and a stalled follower counted as redundant | A write of the log that takes 5 s is trouble | The simulation's `stalls` |
| One node that couldn't write its ledger hung `load` | So is a ledger segment that fails, or takes 10 s. A follower in trouble ends its supplies, and a leader hands over | `a_base_is_loaded_although_one_node_cannot_write_its_ledger` |
| Verifiers rebuilt for ever from a follower that lagged | A replica that was too far behind is rebuilt from the leader | `verifiers_are_rebuilt_although_a_follower_lags_by_more_than_is_retained` |
| A node couldn't start on a full disk, so its peers waited for its report | The start's writes wait for room, while the node answers | `stalls` |

Only a full log keeps a node from campaigning. One whose ledger is stuck may have the longest log, and hands over once it leads.

[no-room-to-catch-up.md](no-room-to-catch-up.md) has the last script.

**Cost.** A needless handover if one write takes seconds on a disk that works.
