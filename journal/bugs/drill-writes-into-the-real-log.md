# A drill's gateway recorded a practice change in the real log

**Found by** the model tester `operator`.

**How it showed.** While a drill's follower installed the restored snapshot, it listed the backup's members. Gateways dialled the real ones, and followed their leader.

**Cause.** A node took its members from any entry, even one from before its history began.

**Fix.** Members count only if their entry's term is of the node's own history. Until it has such an entry, it goes by its peers or its file.

**Tests.** `smaller_restores` in the simulation's `restores`.

**Cost.** None.
