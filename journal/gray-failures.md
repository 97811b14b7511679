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

[The rig](../experiments/gray-failures/run.py) gives each of eleven nodes a network namespace, with TLS and three sites 2 ms apart. Loss is of what the node sends. Each trouble lasts 6 s.
These are single runs of `larkspur` on 16 cores of a busy machine, so compare each with its own calm. No answer was wrong or missing.

| p99 in ms, second by second | 9cc9a3a6, 20,000 a second | now, 5,000 a second | a new leader after |
|---|---|---|---|
| Calm | 38, 50, 42 | 41, 27, 34 | |
| The leader loses 5% | 211, 213, 243, 224, 226, 626 | 197, 27, 29, 22, 30, 27 | Never, and now 0.9 s |
| The leader loses 20% | 609, 719, 1,331, 819, 409, 153 | 618, 374, 45, 36, 43, 30 | 4.1 s, and now 0.9 s |
| Its syncs take 1 s | 44, 36, 47, 38, 52, 51 | 64, 97, 28, 22, 20, 24 | Never, and now 1.3 s |
| A gateway loses 5% | 211, 228, 181, 192, 155, 208 | 634, 169, 29, 88, 58, 29 | |
| A gateway loses 20% | 662, 1,243, 666, 649, 662, 768 | 1,573, 651, 193, 118, 114, 100, in a run whose calm was 90 to 126 | |
| A verifier loses 20% | 32, 35, 32, 47, 32, 34 | 28, 59, 35, 32, 32, 39 | |
| Every node loses 2% | 121, 257, 192, 199, 211, 122 | 210, 218, 194, 104, 222, 210 | Never |
| The leader's site is cut off | 335, 42, 103, 91, 119, 54 | 305, 34, 45, 38, 53, 47 | 0.15 s |

The old build ran at scale 0.05 on seed 41, and the new at 0.02 on seed 42. In the new run no wait was over 751 ms, and we didn't note the longest for the site alone.
**The two columns aren't like for like, and nothing ran at full size.** The new build at 20,000 a second had a calm p99 of 200 to 400 ms, and the old at 5,000 had 570 to 970, when the machine was busier.
In that first run leaders were still left after 1.1, 1.1 and 1.4 s, and at no other time but for the site.

## What was wrong, or is left

- **We expected the slow disk to cost the most. It cost nothing** in 6 s, since three followers make a quorum without the leader's own sync. It is still left, because that quorum has no slack, and a snapshot would wait.
- **Nor did a lossy verifier,** for plain changes: its partner steps in after 4 ms. It now stops being the judge for the sake of the gate and of questions, which go to one replica. That gain wasn't measured.
- When every node loses 2%, nothing moves, and the p99 is about 210 ms. A lower `tcp_rto_min_us` should mend that, and would also hide the loss from the pings. Our one run with 10 ms was drowned by other work.
- Stolen time has a unit test only. No machine here has any.
- A gateway that loses packets only to its clients isn't noticed. Python and clients behind a load balancer don't read the pulse.

## The simulation

`gray` has seven stories: a lossy or slow leader must have an heir in 2 s who stays, and there must be no handover for a lossy follower, a lossy network, slow disks everywhere, or cores that stall. A loss that follows the office may cause two.
It passed 56 seeds. `gray-leaders` adds gray leaders to all the other faults, and passed 24, with 14 handovers. Every answer is decided again from scratch.
