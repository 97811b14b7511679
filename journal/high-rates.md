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

## What bounds it

At 238,000 a second on the shared machine the p99 was 58 ms, and 20 cores were busy: 8.6 for verifiers, 4 for gateways, 3 for the log and 4
for the switches. So 500,000 needs more than its 32 cores. No sweep had the machine to itself: the last, at a load of 26,
held 97,656 at 42 ms and had 699 ms at 122,070. With verifiers to spare, the leader's one thread is 72% busy at 300,000.
Next I would have gateways send each step encoded, with its footprint, and send a verifier each filter and group once for all its replicas.

The hot prefix costs each of its shard's replicas 33 ms. On 8 cores its p99 was 60 to 100 ms in five runs, and much of the rest is 6,000 sockets
that are each written and read once.
