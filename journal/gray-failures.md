# Sites and gray failures

## The problem

A lost site could take both replicas of a shard. And only silence moved any work. A leader that lost 5% of its packets still heard a quorum in time, so it stayed, and the p99 was 211 to 243 ms for as long as that lasted.
The cause is TCP: a lost packet at the end of a burst waits 200 ms to be sent again, and every change passes the leader.

## Sites

Placing had one fact, the machine. It now ranks a verifier by how many of the shard's other replicas share its site, and then its machine. Counts, where there was a yes or no, spread three replicas over two sites.
When a lost site returns, the most crowded spare goes, where the oldest did. A verifier says its own site, so that a scheduler can give it, and a leader with an older file needn't know it.

`redundant` now waits until shards span the sites. Otherwise an operator would take the next site down too soon.

## What shows a gray node

| signal | |
|---|---|
| The clients' waits | They rise under overload too, when a handover does most harm. Rejected |
| The kernel's count of retransmissions | Exact, and blind to busy cores. But it is Linux's alone, and the simulation has no TCP. Not built |
| Raft's heartbeats | Only the leader's links have them, so no heir could be compared with it. Not built |
| **The pings that every node already answers** | Chosen. Each link has 25 a second, so at 5% each has a late one every second. They cover all three roles |

A late ping has two ends, and four rules decide whose it is:

1. A wait counts only after a second look, 30 ms later, so a node's own stall is none.
2. The worst peer is left out, or the worst site. Otherwise one gray node would make all seem gray.
3. The rest must span 150 ms. One short outage makes every link late once.
4. The node's last 2 s must have 3 more than twice the worst 2 s of the last 10 at most of its possible heirs, by reports that are 200 ms newer than its trouble.

By estimate, a fixed threshold would have a leader seem gray a quarter of the time when every link loses 0.5%, with some heir always clean by chance. Hence the comparison, and the peers' longer memory.

A slow disk is compared in the same way, by the log's own writes. A leader that falls behind can't know that another would keep up, but stolen time is its host's fault, so that counts too. A node that is merely short of cores doesn't hand over: that may be the load's doing.

The load could also cause the loss, by filling the leader's link, and then the trouble would follow every heir. So a leader whose trouble begins within 4 s of taking over from a troubled node stays for a minute.

## Figures

[The rig](../experiments/gray-failures/run.py) gives each of eleven nodes a network namespace, with TLS and three sites 2 ms apart. Loss is of what the node sends. Each trouble lasts 5 or 6 s.
These are single runs of `larkspur` at 20,000 changes a second. No answer was wrong or missing, by the labels.

| p99 in ms, second by second | 9cc9a3a6 | 309eb7f4 | a new leader after |
|---|---|---|---|
| Calm | 38, 50, 42 | 25, 26, 25 | |
| The leader loses 5% | 211, 213, 243, 224, 226, 626 | 181, 118, 34, 33, 56, 56 | Never, and now 1.9 s |
| The leader loses 20% | 609, 719, 1,331, 819, 409, 153 | 794, 26, 22, 27, 23, 25 | 4.1 s, and now 0.8 s |
| The same, both ways | | 731, 39, 40, 33, 33 | 0.8 s |
| Its syncs take 1 s | 44, 36, 47, 38, 52, 51 | 24, 95, 26, 19, 21, 21 | Never, and now 1.4 s |
| A gateway loses 5% | 211, 228, 181, 192, 155, 208 | 195, 25, 22, 22, 21, 20 | |
| Another loses 20%, 2 s after that has ended | | **654, 1,469, 1,138, 919, 1,410, 1,305** | |
| A gateway loses 20% (now both ways) | 662, 1,243, 666, 649, 662, 768 | 586, 38, 33, 37, 29 | |
| A verifier loses 20% | 32, 35, 32, 47, 32, 34 | 32, 24, 23, 23, 24, 23 | |
| Every node loses 2% | 121, 257, 192, 199, 211, 122 | 197, 214, 216, 227, 182, 588 | Never |
| The leader's site is cut off | 335, 42, 103, 91, 119, 54 | 286, 38, 32, 31, 36, 33. The longest wait was 326 | 0.2 s |
| **Full size:** calm | | 27, 23, 23 | |
| The leader loses 5% | | 329, 153, 47, 37, 41 | 1.5 s |
| A gateway loses 20% | | 416, 23, 24, 30, 31 | |
| The leader's site is cut off | | 342, 46, 62, 52, 46 | 0.2 s |

The first eleven rows are at scale 0.05, on seed 41. The old build had 16 cores of a busy machine and the new a quiet 32, so compare each with its own calm. At full size no wait was over 913 ms, we didn't note the site's own longest, and its return had one second at 310.
A leader that lost 5% was left after 0.9, 1.0, 1.1, 1.5 and 1.9 s in five runs, so 2 s has little slack there. On cores so busy that the calm p99 was 200 to 400 ms, no leader stood down without cause in 107 s.

**The bold row was a fault of design.** A client wanted most other gateways to be better, and the first still remembered its loss. Half now do. That has a unit test, and wasn't measured again. Among three log nodes the same can still hold a handover up for 10 s.

## What was wrong, or is left

- **We expected the slow disk to cost the most. It cost nothing** in 6 s, since three followers make a quorum without the leader's own sync. It is still left, because that quorum has no slack, and a snapshot would wait.
- **Nor did a lossy verifier,** for plain changes: its partner steps in after 4 ms. It now stops being the judge for the sake of the gate and of questions, which go to one replica. That gain wasn't measured.
- When every node loses 2%, nothing moves, and the p99 is about 210 ms. With `tcp_rto_min_us` at 10 ms on all ends it was 39 to 46, and a leader's 5% cost as little. But the pings then see no loss, and a leader that lost 20% stayed, at 101 to 141 ms with one second at 1,072. So the nodes don't set it on their sockets. With the kernel's count of retransmissions as the signal, they could have both.
- Stolen time has a unit test only. No machine here has any.
- A gateway that loses packets only to its clients isn't noticed. Python and clients behind a load balancer don't read the pulse.

## The simulation

`gray` has seven stories: a lossy or slow leader must have an heir in 2 s who stays, and there must be no handover for a lossy follower, a lossy network, slow disks everywhere, or cores that stall. A loss that follows the office may cause two.
It passed 56 seeds. `gray-leaders` adds gray leaders to all the other faults, and passed 24, with 14 handovers. Every answer is decided again from scratch.
