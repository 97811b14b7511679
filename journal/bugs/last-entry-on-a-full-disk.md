# The log waited for room on the one disk that had its last entry

**Found by** the simulation, while [the floor](rejoin-floor.md) was being mended.

**How it showed.** Of three nodes, only a follower had synced the last entry, and its disk filled. The two others restarted, and nobody was elected until there was room.

**Cause.** The entry may have been acknowledged, so it is their floor. Only its holder had reached that, and it couldn't store a vote. Entries came only from a leader.

**Fix.** A node that starts below its floor, and hears no leader, copies the entries up to the floor from the peer that has them. That needs no write there. It does so whether or not that disk is known to be full, which often shows only at the next write.

**Why it is safe,** with three nodes or five.

1. Entries are only added, after one that both logs have. So the log becomes a prefix of the peer's, and of the log of the leader that made its last entry. Nothing is cut off.
2. The copy acknowledges nothing, so it completes no quorum.
3. Raft's election rule asks only that a candidate's log be such a prefix. This node can win no vote that the peer couldn't have won when its log ended there.
4. The entries are synced together with a vote that is at least the peer's, and before Raft starts.

**What is left.** A node whose disk is empty, or whose last entry the peer lacks or has purged, copies nothing. The node that made the entry is none of those unless its disk is bad too.

**Test.** The simulation's `room`, `synced_holders`, which was the expected failure `full-holder`.

**Cost.** A new message, and a round trip at some starts.
