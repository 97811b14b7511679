# A restarted node's floor was too low, or out of reach

**Found by** the model tester `disks` (forgotten-ack, floor-of-the-dead, floor-of-the-full).

**How it showed.** Of five nodes, one stored an entry and came back empty, out of the leader's reach. The leader counted that copy and one more, and the acknowledged
change was lost with two nodes. In the other two scripts a healthy majority never elected a leader: its floor was an entry that only a dead node had, or only a full one's memory.

**Cause.** [The rule](../old-disk.md) covered quorums that were complete when the node restarted, but not one that a silent peer was still collecting. And a report counted for ever, with entries that weren't synced.

## The fix

- If every voter is heard, nothing changes. Otherwise let H be the highest term heard. The node has its peers store H + 2, and takes its floor once enough of them report that term as synced.
  It does the same if a peer follows a leader that is no voter, as during that leader's removal.
- Whoever grants a pre-vote first stores the asker's present term.
- Only recent reports count. A dead peer is then silent, and its entry leaves the floor by the rule above.
- A node reports its last synced entry. Only if its vote says that it was elected does it report the last in memory.

## Why it is safe

R restarts, and is the one bad disk. Each of its old promises must be in its floor and vote, or never count.

**Three nodes.** R needs both peers, so it hears whoever counts. A leader reports every entry that it has sent, synced or not, so the floor is at least any entry
that it can commit with R's old copy. If that leader has since restarted or been deposed, it counts nothing, and what it committed is synced on a peer. A candidate's vote is in its store before it asks for others, so R adopts it, and helps no older leader.
If R itself led, a peer has its vote, so R never uses that term again.

**Five nodes, with S silent.** The three others store H + 2.

1. *No old promise has a term above H + 1.* A leader that R answered was elected by three, and one of those is heard. A candidate that R voted for had a pre-vote from three, and one of those is heard and has stored the term before. A handover skips the pre-vote, but starts from an elected leader's term.
2. *An entry.* A quorum with R's old copy has two more members, so one that has stored H + 2. If that one acknowledged earlier, the entry is in the report that shows the term, and so under the floor. It can't acknowledge later.
3. *A vote.* Likewise, one of the two others voted before it stored H + 2, or never will. If it did, S may be elected, but at a term that all but S refuse. It commits nothing.
4. *A later, lower floor* meets the same conditions, by reports of all voters or of enough that have H + 2. So it is as safe as the first.

If a second disk is known to be empty too, the two and S are a quorum, and R waits.

**Voting before it has caught up.** R votes as if its log reached the floor, and neither campaigns nor supplies verifiers until it does. It can't abstain: after a power cut only the node with the longest log has reached its floor.

**Checked in openraft 0.10.2.**

| assumed | where |
|---|---|
| Votes are ordered by term and then node, so a vote for node 0 is the lowest of its term | `leader_id_adv.rs` |
| A request with `leadership_transfer_from` equal to the node's vote passes both leases, and deposes a leader | `handle_vote_req` |
| The answer to it waits until the vote is synced. That to a pre-vote stores nothing | `handle_vote_request`, `handle_pre_vote_request` |
| A pre-vote counts only for the term that it was asked for | `does_vote_match` in `raft_core.rs` |
| A campaign starts only from a pre-vote quorum, a handover, or a sole voter | `elect_if_due`, `HandleTransferLeader`, and our `trigger().elect(true)` |
| A vote is saved before it is asked for, and an acknowledgement waits for the sync | `do_elect`, `handle_append_entries` |

Of five nodes, one that can't write and alone has the last entry is treated like S, and left out of the floor (the model tester `histories`, floor-synced-on-the-full).

With three, the only copy of the last entry may be *synced* on a disk that then fills. The others [copy it](last-entry-on-a-full-disk.md).
The story with the full disk at first filled both disks in the same millisecond, and met this in a few seeds of 500. It gives the leader time to sync.

**Rejected on paper.** Waiting for the leader's report stops the log when the leader is the one that is gone. Raising the term only for an empty disk misses old copies. Reporting only synced entries at a leader loses data with three nodes: it may sync later, and commit.

**Tests.** `rejoin::tests`, and the simulation's `rejoining`, which has a story for each script and one for a forgotten vote. Of 16 seeds each, the old code fails 16 with the forgotten entry, 16 with the dead node,
15 with the full one, and 6 with the vote, where an assertion of openraft's finds a committed entry overwritten. Its `pre-votes` fails without the rule for pre-votes.

**Cost.** With a voter out of reach, a restart takes one election timeout more and causes one election, and it waits while another peer's disk is full. A pre-vote may take a sync.
