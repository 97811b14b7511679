# Hot shards and overload

The 32-core machine was shared with builds and soaks, at a load of 20 to 120, so its waits show little. Most figures here are
from virtual machines of 8 cores, whose speeds differ by up to a factor of two. Each is one run, on full-size `larkspur`.

## The problem

The sweep ended at 152,588 changes a second, and memory grew 1.73 times under churn. `experiments/replica-costs` feeds 500,000 a
second to one replica of each of 15 shards, which judges every other chunk. They need 4.3 cores in all, but one needs 0.93 and
the next 0.46. So there are cores enough, if the shards are even.

No function had over 7% of a replica's time. Judging had 43%, applying 23%, the inverse of each step 15% (mostly cache misses that the
write would otherwise have), and decoding 11%.

## Going back fed on itself

With shards cut evenly, a wave of 190,000 a second once fell 8 s behind, with every replica busy and the position standing still.
A count in the replicas showed why, when it came again at 298,000: in 2 s they went back 1,600 times, over 6.3 million steps, to judge 165,000. When a machine is short
of cores, every replica has been "at one chunk for 3 ms", and its partner looks free, since going back wasn't counted as debt.

| tried | result |
|---|---|
| Wait for a stalled judge as long as going back would take, and rest three times as long afterwards | Still 4 million steps in 2 s. The guesses are in time, and a starved thread takes ten times as long |
| Also hand over all its chunks at once, and serve queued requests in one pass | 100,000 a second on 8 cores still fell 14 to 32 s behind |
| **Also ration it in steps, and don't split on full machines** | The same cluster kept up, with a p99 of 0.15 to 2.3 s for each 10 s |

The last row has two changes, which weren't measured apart. A test with replicas that pause in turn goes back over 20,000 of 60,000
steps, and 45,000 with no ration.

## When to cut

A shard used to be cut at 35% of a core, in two, after 2.5 s with no lull. A rising load then met each round of building too late.
Now one with twice the average is cut at 15%, into parts as busy as the average thread. In the sweep that is one round, at 78,000 a
second, after which all shards are within 1.5 times the average.

- **Threads aren't cores.** With 30 threads on 8 cores, the early rule went from 15 shards to 30 in half a minute, and the p99 from
  0.13 s to 14 s. Verifiers now report how busy their machine is, by `/proc/stat`. That doesn't see a container's quota.
- **Asking at the moment of the cut** whether cores are free was wrong: they are, in each lull, while the loads are still high. The
  time counts as busy only if they were free then.
- **A low priority doesn't hide a build.** With four builds on each verifier, the 10 s in which a shard was cut had a p99 of 746, 1,100 and
  1,568 ms, with three verifiers on one machine. With one build each it was 103, 154 and 164 ms. So the promise of 100 ms meanwhile
  still needs spare cores.

## Larger batches

Each batch is a message to and from every replica. Above 60,000 steps a second, the next batch now waits 16 µs for each step of the
last, up to 5 ms. At 62,500 a second on 32 cores the verifiers went from 3.2 cores to 2.3 and a follower from 0.4 to 0.2, and the median
wait from 2.7 to 5.7 ms. With everything on 8 cores, the p99 at that rate was 114 ms on one machine before, and 24 on another after.

## Not kept

- **Link-time optimisation** of the whole program, as one unit, took 12.5 minutes of a core to build. In six alternating pairs
  at 70,000 a second, verifiers used from 6% more to 20% less, with a median of 3% less, and gateways 3% less.
- **A window on what the leader has yet to read** (`experiments/gateway-window`). The wave beside a drain waits before it is acknowledged:
  gateways take turns between their calls, but then queue up to 64,000 lines a thread for the leader, in order. In three pairs on 8 cores,
  the window took the wave's p99 from 995, 721 and 689 ms to 406, 354 and 285. But the drain's p99 went from 1,633, 1,324 and 1,235 ms to 1,964,
  1,491 and 1,296, and in one pair at 110,000 a second the p99 went from 80 to 104. Those two have targets, and little to spare.
- **Keeping the backlog encoded** gained about 3% of a replica's time, which is within the noise. It stays [for the memory](memory.md#under-churn-on-a-cluster).

## The cliff at 370,000

The sweep had 24 ms at 298,000 a second and 2.3 s at 372,000, which is too steep for a machine that merely fills. I expected the
leader's thread. A profile with call stacks, at 200,000 a second beside builds, showed three things that each make overload worse.

**Lost answers.** Going back had 53% of the replicas' time, and three quarters of that wasn't asked for by the leader, so no ration saw it.
A replica sent its answers so far before any step that "may be slow", and every filter and group counted, which is half of a shard's steps.
That filled the link's queue. A replica whose message didn't fit followed afresh, was sent the feeds that it already had, and went back
for each in turn. Now answers wait for room, and go early only if the step or its inverse is broad.

**Repeats.** When a gateway's pulse was late its clients moved, and each message of their repeats got a thread, which read a page of the
ledger for nearly every repeat. The leader's node then had 3.7 cores busy and 2.5 GiB. Now one thread takes all that wait, in position order.

**Fresh pages.** In one run, 13.5 of the gateways' 15.8 core-seconds went to zeroing huge pages. The machine hands free pages to its host, and the
allocator gave memory back after a second, so each wave began with none. Gateways, log nodes and `bench` now keep it for five minutes. On the
machines below, whose pages were cheap, that made no difference.

Each column is one machine of 8 cores that ran everything: `larkspur` at scale 0.4 in 15 shards, offered 130,000 a second for 6 s.
Figures are thousands answered a second, and the p99 in ms, from one run each.

| | first | second | third | fourth |
|---|---|---|---|---|
| Before | 77, 4,682 | 127, 980 | | 69, 6,778 |
| No lost answers, and repeats together | 129, 377 | | 118, 1,922 | |
| Also freed memory kept | 127, 305 | 128, 351 | 110, 2,598 | 121, 1,555 |
| That, with no huge pages | 126, 581 | | | |
| That, with no relief for stalled replicas | | | 120, 1,306 | |
| That, with chunks of 256 | | 129, 251 | | |
| That, with batches three to four times as large too | | 129, 217 | 116, 1,587 | 123, 1,649, with no relief either |

On the second machine the larger pieces took the verifiers from 3.6 cores to 3.1. So their size now follows the rate, and so does the patience
with a stalled replica. On 14 cores of the shared machine, at full size, 97,656 a second had a p99 of 1,564 ms before all this and 87 ms after.

## Filters by their footprint

[Dealing](dealing.md) had judged this not worth building, since the engine drops a foreign filter in 0.2 µs. But it must also be routed, sent,
decoded, inverted and answered. For 1.5 million changes and one copy of 15 shards, with warm caches:

| steps | count | µs for each change of the wave |
|---|---|---|
| routes | 1,385,434 | 4.9 |
| filters that can match in the shard | 82,731 | 1.1 |
| filters that can't | 1,158,204 | 0.85 |
| groups, in their route's shard | 32,489 | 0.25 |
| groups, in other shards | 454,846 | 0.65 |
| broad changes | 800 | 0.3 |

So foreign filters were 11% of the replicas' time, and 37% of the steps that the leader sends and hears of. They grow with the number of shards.

| option | |
|---|---|
| Send each verifier a filter once, for all its replicas | Saves only bytes, and nothing where a verifier has one replica. Not built |
| Have gateways encode steps | Decoding and encoding had 18% of the leader's thread, and the sequencer needs part of the decoding. Not built |
| **Keep each filter's VRF and `dst` at the leader** | Steps sent fall from 2.07 a change to 1.3 |

The objection had been reading the table back at each failover. Nothing waits for that: until it is there, filters go everywhere. One thing had
leant on their doing so. A shard kept the plain filters that it had mirrored for a dry run, and they stayed right only because it heard of every
deletion. They now go with the mirror.

Groups still go everywhere, since a later route of any shard may use one.

## A lower priority for replicas

I expected the log and the gateways to gain if replicas gave way to them. On four machines of 8 cores at 95,000 a second, the p99 was 116 to 657 ms in eight
runs as it is, 141 to 849 in eight at a niceness of 5, and 601 and 1,099 at 10. `SCHED_BATCH` had 269 and 305. Not kept.

## A hot prefix that lasts

`larkspur` at scale 0.1 in four shards had a wave of 10,000 a second for 25 s, while 24 more switches dropped and restored one next hop of one prefix.
Each row is two machines of 8 cores that ran everything. The ranges are of the wave's waits, over stretches of 5 s.

| the prefix's changes a second | p50 | p99 | the leader |
|---|---|---|---|
| 1,000 | 2 to 3 ms | 3 to 5 ms | |
| 60,000 | 7 to 9 ms | 13 to 54 ms | gave the prefix a shard of its own |
| 120,000 | 12 to 29 ms | 26 to 63 ms | left it, on a full machine. Its shard was a third busy |

So the rest waits as it would beside any load of that size, and stays under 100 ms. These verdicts weren't held against labels.

A burst of the hot prefix on every switch costs each of its shard's replicas 33 ms. On 8 cores its p99 was 60 to 100 ms in five runs, and much of the rest is 6,000 sockets
that are each written and read once.

## What bounds it

Cores. On a full machine of 8 a change costs about 55 µs: 26 to 30 in replicas, and about 9 each in gateways, the log nodes and the simulated switches.
At that cost 32 cores would be full at 580,000 a second. The replicas' share is twice what they need with warm caches, and is spread over cache misses in the
engine's tables. The leader's thread needed 2.2 to 2.7 µs a change there, before filters were routed, so it fills at about the same rate or sooner.

Next I would have a replica look a chunk's prefixes up together, so that their cache misses overlap, and move the leader's links to a second thread at high rates.

## Huge pages on the commit path

Once the leader kept a copy of the tables for [fault histories](fault-tracking.md), the wave's p99 on an idle machine went from 3.6 to 25 ms. Nearly all of it came before the acknowledgement.
I guessed at the ledger's lock, and at the register that each round stores. A profile of the gaps in the leader's threads showed neither: one thread or another spent 15 to 30 ms
zeroing a page, three or four times a second. The survey had used up the memory that the process had to spare, so every step's history now needed pages that the host had yet to back.

| `bench larkspur --seconds 12 --seed 14400`, one run each | p99 | p99.9 | load |
|---|---|---|---|
| Before the survey | 3.6 ms | 13 ms | 19 s |
| With it | 25 | 43 | 30 |
| With it, and freed memory returned after a second | 21, 26 | 27, 35 | 21, 29 |
| The tables not kept loaded | 3.6 | 19 | 33 |
| No huge pages in log nodes and gateways, and freed memory returned | 4.6 | 19 | 27 |
| **No huge pages there, and freed memory kept** | 3.7 | 10 | 25 |

Small pages spread the same cost thinly. Verifiers keep huge ones, which [make the engine faster](memory.md), and a partner answers while one waits.
