# One order, on more machines

**The targets are missed.** 32 verifier machines hold 700,000 changes a second at best, where 0.4.0 held 300,000 on the same machines.
That is 55% of linear, against 75% and a million. Five regions are no better than before.

## The problem

The leader's thread decoded each change, encoded it again, and wrote to every link. At 100,000 a second, `perf` gave it about 5 µs a change,
the ledger's apply thread 1.1 and its segment thread 0.6. No function stood out. Most of it was allocation, cache misses and the kernel.

## Two designs

`experiments/several-logs` runs real Raft groups and ledgers on loopback, with the wave's uneven switches, and times a change until it has its position.
With several logs, a further group commits their heads. It has no gateways, verifiers or failover. Figures are the range of four runs, in
ms, on a shared machine of 32 cores at a load of 17 to 40, so the p99s mean little.

| | busiest log's share | p50 at 20,000 a second | at 1 million | p99 there | p50 at 2 million | p99 there |
|---|---|---|---|---|---|---|
| **One log** | 100% | 0.7 to 1.0 | 3.7 to 5.2 | 12 to 23 | 407 to 693 | 732 to 1,319 |
| Two, and their heads | 57% | 1.7 to 2.2 | 2.8 to 6.2 | 10 to 64 | 8 to 849 | 71 to 2,010 |
| Four, and their heads | 34% | 1.9 to 2.6 | 3.0 to 19 | 11 to 219 | 5 to 80 | 68 to 663 |

One log orders and stores a million a second. Several go further, but every change pays a second commit, which more than doubles its wait
for a position at the usual rate, and so would each `after` between logs. One switch sends a tenth or more of the wave, so the logs are uneven too.
They would also need the gate, time order and the verdicts' joining to be spread over leaders. So there is still one log.

The plan was for gateways to own switches, and for the leader to order batches without looking inside. That needs ownership to
fail over, and `after` to cross gateways. I kept the leader's look at each change, and made it small: it reads an **outline** of the encoded
step, and copies the bytes. So one thread still touches every change, at about 1 µs on the machines below.

## What real machines showed

The method is [below](#the-rate). Each row adds to the one before, and is one run on 32 verifier machines.

| | p99 at 300,000 a second | what was full |
|---|---|---|
| Outlines, relay threads, and a ledger that sorts aside | 315 to 2,400 ms | The leader's thread, and its machine's tunnel |
| Large messages compressed, and no link on the leader's thread | 73 to 268 ms | The same. Shards were cut anew all the time |
| Gateways gather changes for up to 6 ms, and easy loads are left alone | 37 to 94 ms | Hot shards, from 450,000 on, whose parts never got built |
| New replicas' feeds kept, and catching up bounded | 45 to 95 ms, in three of four runs | The leader, from 700,000 on |

- **Wrong guess: bytes.** The tunnel's CPU on the three log nodes was in proportion to their traffic, so I compressed it. The tunnel stayed at 85%.
  Fewer packets from gateways took it to 57%. Compression stayed, since a change crosses the leader's link six times or more, but its gain wasn't measured apart.
- **Builds never ended.** A new replica starts a little before the leader's feed does, so it always went to a log node for the gap. It then
  read to the head of the log, which at 500,000 a second moved as fast as it could be sifted. Now it stops where the feed begins.
- **More gateway threads were worse.** Seven on each machine, in place of three, gave 103 to 294 ms at 300,000 and 400,000. The leader was another machine then, so this is weak evidence.
- **The ledger's index** doubled the segment thread's work. Decoding and sorting now have a thread for each segment, and the apply thread does half as much.

On one quiet machine of 32 cores (`one-machine.sh`, scale 0.1, after the first row), two runs each. A third of each failed to start in time.

| p99, in ms | 20,000 a second | 250,000 | 400,000 | 600,000 |
|---|---|---|---|---|
| 8139b30 | 7.3, 7.3 | 41 to 55 | 104, 1,575 | seconds |
| With outlines | 5.4, 5.5 | 22 to 51 | 50, 54 | seconds |

## Levelling

The old rules halved, cut, merged and moved, each at thresholds of its own, and by CPU time, which is blind to a quota. Now one sweep
over busy time and weight gives the cuts. What failed on the way:

| tried | result |
|---|---|
| Level whenever any shard is 1.2 times the best, and 30% busy | Busy time wanders by 30% on these machines, so nearly every shard was rebuilt, again and again |
| Leave shards under 35% alone | A rising load met the builds too late |
| Wait while machines are over 75% busy | Four full machines stayed uneven for the whole run |
| **Leave those under 22% alone, time each shard apart, ask for more right after a cut, and wait only above 87%** | Most clusters were level 15 to 20 s into the wave |

While it builds, 5 s stretches had a p99 of 44 to 744 ms, so 100 ms meanwhile is missed. New shards apply every step beside the old ones, on the same
cores. Verifiers that share no shard can't be told apart in speed, and converge over a minute. Unequal speeds are tested only in the fleet's tests, and no real quota was tried.

## A slow shard

Its backlog was the leader's memory, so it stopped everyone at 200,000 steps. Now the leader keeps about 130 bytes for a committed step, and reads the shard's chunks back
from the ledger, so the limit is a million. Marks for each shard are in memory only. To store them, a broad step's partial answers would have to be stored
too, or every mark would stop at the first one. That wasn't built, so a new leader has all shards answer again from the slowest one's place. Two slow steps
close together still hold both replicas of a shard.

## The rate

`larkspur` at scale 0.25 with 20 broad changes a second, played by `experiments/many-machines`. Verifiers had 2 cores, and three log nodes 8. Four machines of 8 cores, or eight for 32
verifiers, each ran a gateway and a share of the switches on six connections. All had TLS, and traffic between machines went through user-space tunnels on their own cores. The machines
are virtual, and their speeds vary by two times. After 30 s at lower rates, the rate rose every 5 s. The figure is the highest, in thousands a second, that had a p99 of 100 ms or less for its 5 s.

![The rate held against the number of verifier machines](scaling.svg)

| verifier machines | runs | best, as a share of linear | lower rates that missed, while shards were cut |
|---|---|---|---|
| 4 | 160, 140, 160 | | up to 568 ms |
| 8 | 320, 280, 320 | 100% | up to 115 ms |
| 16 | 410, 470, 470 | 73% | up to 744 ms |
| 32 | 400, none, 700, 700 | 55% | up to 193 ms |
| 32, with 8139b30 | 300 | | |

160 and 320 were the top of their ladders. A fourth run on 4 held 160 and not 185. In the run that held nothing, the leader's machine had 12 to 16% of its time stolen. It fell behind at
300,000 and never caught up. No answer in these runs differed from its label. A separate `bench --server` on 32, at 40,000 a second with a connection for each switch, had a p99 of 63 ms, and 1,000 of its verdicts were decided again from scratch with none wrong.
These runs had the engine of 0.4.0, with few changes.

**Five regions** ran once on the 32, which is 64 cores where the target allows more. The base loaded in 145 s, and the 64 replicas took 34 GiB.

| changes a second, 0.1% broad | 1,000 | 20,000 | 50,000 | 100,000 |
|---|---|---|---|---|
| p99 for each 5 s, in ms | 20 to 23 | 49 to 66 | 126 to 163 | 211 to 585 |

Every shard still meets every broad change, and nothing here was aimed at that. The run with the switches on 1,000 machines wasn't repeated.

## The next limit

At 700,000 to 800,000 a second the leader's thread is about 90% busy, mostly with cache misses in its window, while replicas are under half busy. Past that it doesn't degrade gently. The
busiest switch's call has a window of 16,384 changes, so it falls behind first. Changes that are `after` its own are then held, and a held change is decoded and no longer counts
towards its gateway's window. In two early runs the holds reached their limit of 2 million, and changes were refused.

Next I would keep the window by batch and not by step, hold changes encoded, and count held ones towards a gateway's window while the leader is behind. Beyond a million, followers must feed the verifiers.
