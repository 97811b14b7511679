# A log node's name that is used again still stands for the old process

**Found by** the model tester `quorum` (`name-reused-new-node-forgets`), as a way round the fix for moved nodes.

**How it showed.** `log members` removed a follower, and added its name at another address while the old process ran. It succeeded with the new machine at entry 0,
and after the leader's death 50 acknowledged changes were gone.

**Cause.** Spare links were kept by name, and outlived the removal. And replication began before the leader had noted that the logged address was newer than its file's.

**Fix.** Spare links are kept by name and address, and go with the member, as does its last report's recency. The leader notes a new member's address before it logs it.
A survey starts again when a member's address changes.

**Tried and failed.** With only the spare links mended, `log members` waited for ever: it asked the new node, while the entries went to the old one.

**Test.** `upkeep::members::a_name_that_is_used_again_stands_for_the_new_node_although_the_old_one_runs`.

**Cost.** None.
