# Where a narrow verdict's milliseconds go

## The problem

With an engine that cost next to nothing, the wave still had a p50 of 3 to 4 ms and a p99 of 7 to 13, out of the 10 that
the whole verdict may take.

## The trace

A throw-away build stamped each change at 18 points, on one clock. `peer --scale 0.1 --broad 0`, 20,000 changes a second,
one run, on 32 virtual cores with builds beside it. Means, in µs:

| stage | |
|---|---|
| the simulated switch's timer and thread | 304 |
| to the gateway's core, and on to the leader | 314 |
| **waiting for room in the log** | 605 |
| to a follower's writing thread | 394 |
| **its write and sync** | 483 |
| back to Raft, the ledger's apply, back to the leader | 529 |
| **to the shard and back** | 579 |
| back to the switch | 490 |

No stage stands out. A change wakes about twenty threads in turn, at 50 to 150 µs each, and the leader's relay threads
spent 67% of their time in the kernel, mostly waking each other. The tail was spread over all stages too.

## Options

The first table has one run of 3 s each, with the same neighbours, after acknowledgements had moved (below).

| the leader's threads | batches under way | p50 | p99 | leader's cores | a follower's |
|---|---|---|---|---|---|
| 4 | 2 | 2.70 ms | 101 ms (the disk stalled) | 1.93 | 0.65 |
| 1 | 2 | 2.52 | 4.81 | 1.58 | 0.77 |
| 1 | 4, at least 300 µs apart | 2.42 | 4.42 | 1.71 | 0.86 |
| 2 | the same | 2.65 | 5.36 | 2.09 | 0.90 |
| **1** | **1** | 2.53 | 4.36 | 1.23 | 0.52 |

I expected a deeper pipeline to win, since waiting for room was the largest stage. It takes that from 605 to 178 µs, and
gives nearly all of it back: each batch wakes everything on its way, and queues for the one disk. So there is one batch
under way, and more only when a commit takes over 1 ms, as it does with a slow disk.

Also kept:

- **The leader holds an acknowledgement back for its verdict.** The gateway used to, after being woken for it.
- **A follower's socket is watched by the log's own thread.** Leader to follower went from 202 to 75-138 µs.

Not kept:

- **Direct I/O.** Three writers of 1,000 bytes on one disk, two rounds: p50 216 and 217 µs through the page cache,
  209 and 263 with `O_DIRECT`, 211 and 256 with `O_DSYNC` too (`experiments/direct-syncs`).
- **Judging during the commit**, on paper again. It would hide 0.4 to 0.6 ms, and every replica would have to be able to take
  back every step, which costs rate.
- **The leader's sync beside the followers'** was so already.

## Result

On a quiet machine, `peer --scale 0.3 --broad 0`, three alternating runs of 4 or 5 s for each pair:

| | p50 | p99 | the leader's cores | a gateway's |
|---|---|---|---|---|
| before | 2.81-2.87 ms | 4.40, 6.40, 8.54 | 2.26 | 1.19 |
| the above | 2.78-2.84 | 4.27, 4.35, 4.68 | 1.25 | 1.06 |
| the same, on a slower host | 3.00-3.15 | 4.65, 4.68, 6.88 | 1.30 | 1.13 |
| there, with switches [on bare sockets](gateway-path.md) | 2.88-3.02 | 4.23, 4.24, 4.47 | 1.29 | 0.94 |
| a third host, with a gateway's link served first, and three threads of switches | 2.55-2.84 | 3.65, 3.86, 4.13 | 1.20 | 0.90 |

The median hardly moved, and the p99 is about at its aim of 4 ms. The leader's thread is three quarters busy at this rate,
with a write and a wake-up for nearly every answer.

## The long tail was elsewhere

- **Checkpoints and snapshots.** 2.7 million changes in 45 s had five syncs over 6 ms on each node, at the same moments
  on all three, and none over 19 ms.
- **The simulated switches.** In that run, two threads played 60,000 changes a second, and 10 ms of the p99 of 17 passed
  before a change was sent. `bench` now has a thread for each 6,000 a second.
- **Acknowledgements 11 s late**, in one wave of 120 s whose verdicts were 21 s late. That run wasn't repeated, but the
  leader stops taking changes 200,000 steps ahead of the verdicts, which is 10 s of the wave. So it was push-back from the shards.
