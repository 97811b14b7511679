# A log node that was moved under its old name made two leaders

**Found by** the model tester `quorum` (moved-node-past-the-refusal), as a way round the refusal in `log members`.

**How it showed.** log3 was started at a new address while its old process ran. log1 had the new file, and log2 the old. Each made a quorum with
its own log3, and acknowledged changes were lost.

**Cause.** Raft's quorums meet in a name. Nothing checked that the name stood for one process.

**Fix.** Each node has a table of where the members are, which is in its reports and begins each Raft exchange.

- A Raft message is declined if the sender has a member at another address.
- At a start, a peer that has a member at another address counts as silent.
- A member's address is the one that it gives as its own, so nodes may dial each other through proxies of their own. One that hasn't answered is where it
  is dialled, unless the node is seen to dial through proxies.

## Why it is safe

All of a quorum agree with its leader or candidate. So two quorums with one table meet in a process, as Raft needs. Suppose that two running quorums have two tables, and meet only in the moved name.

- **Three nodes.** Each has one other node. The later of those two to start needed both peers, and would have found the first in disagreement.
- **Five nodes.** Each has two other nodes. The last of those four to start needed three of its four peers, and two disagreed.

When all have changed over, the new process is a node with a bad disk. It has heard a member of each quorum that the old one was in, after that member had stopped heeding
the old one. So [its floor](rejoin-floor.md) has all that was acknowledged.

**Rejected on paper.** Keeping an empty node out unless it is at its logged address misses a copied disk, and a whole cluster may rightly move. Comparing the dialled
addresses stops clusters with a proxy for each link.

**What is left.** Two machines that give one address as their own aren't told apart. With five nodes and a proxy for each link, a node has no opinion on a peer that it has never reached.

**Tests.** `a_node_that_is_moved_under_its_name_takes_part_only_once_its_peers_agree`, `a_peer_that_has_a_member_at_another_address_counts_as_silent`, and for proxies
`nodes_that_each_dial_their_peers_at_other_addresses_agree_with_one_gone`.

**Cost.** Moving a node under its name, against the manual, stops a log of three until both peers have the new file, even if the old process is gone. So the script's control
has no leader until log2 restarts. A node that missed both a name's removal and its return at another address needs the current file and a restart. Reports and heartbeats have the addresses.
