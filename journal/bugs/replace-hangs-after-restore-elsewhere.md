# After a restore on new machines, a log node couldn't be replaced

- **Found by** the model tester `quartermaster`. This round's [check of addresses](moved-node-two-leaders.md) made it: 09f60b3 is right.
- **It showed** as a `log members` that never ended.
- **Cause.** The new node's file lacks the node that it replaces, so it took that address from the backup's snapshot. It then disagreed with the leader, and refused the entries that had the new one.
- **Fix.** Until its log says that it has been added, a node has an opinion only of the members in its file. All quorums of that time have a majority of the older members, which do agree.
- **Not chosen.** Going by the peers' latest members. After a whole cluster has moved, those have the old address too.
- **Test.** `a_node_can_be_replaced_after_a_restore_at_other_addresses`.
- **Cost.** None is known.
- **The same mistake** kept an old member with an empty disk from catching up after that replacement, as the model tester `bailiff` showed. Raft's messages now name only the sender's members. The same test goes on to this.
