# Rounds, and what bounds the rate

A model developer wrote this. Figures are single waves of 4 to 9 s of full-size `larkspur`, on a virtual machine with 32 quiet cores that also played the switches.
They were checked against the labels, and none was wrong. Timed ones weren't checked for phantoms or misses. There were two sittings, and in the second the machine waited about ten times as long for its host.
**None is an alternating run against an earlier commit.** [The knobs](../experiments/path-knobs) were turned between the waves of one cluster.

## The problem

The usual wave took 8 cores, where the target is 4, and no rate over 100,000 a second held. At 20,000 a second the leader made 970 batches and 13,000 feeds a second, and each woke several threads with cold caches.

## Cores against waits

| 20,000 a second, first sitting | cores | p50 | p99 |
|---|---|---|---|
| Each batch goes at once | 7.5, 8.1 | 4.8, 4.7 ms | 10.3, 11.0 ms |
| Batches 3 ms apart, and gateways' rounds of 2 | 4.8 | 9.4 | 18 |
| The same, and the leader's thread naps for 0.7 ms | 4.6 | 10.2 | 17 |
| **5 and 3 ms** | 4.1 | 13.5 | 21 |
| The same, with naps of 1.2 ms | 4.1, without the fault tracker's core | 15.7 | 25 |
| Six shards in place of 15: at once; 5 and 3 ms with naps | 6.8; 3.7 | 4.6; 14.9 | 9.5; 25 |

| as built, second sitting | cores | p50 | p99 |
|---|---|---|---|
| The default | 8.0 | 5.1 | 11.8 |
| `round_ms = 3` | 5.3 | 9.4 | 18 |
| `round_ms = 5` | 4.5, 4.4 | 13.9, 13.6 | 24, 22 |
| That, with six shards, for 15 s | 3.9 | 13.8 | 23 |

No length has both a p99 of 10 ms and 4 cores. The wait matters most, so the default has no rounds at the usual rate, and `round_ms` is there for whoever is short of cores.
**The target is met only with that and `shards = 6`.** Naps gained 0.2 cores at most, and weren't kept.

One number now sets the batches' spacing, the gateways' rounds, how often standbys are fed, how late a judge may be, and how long an acknowledgement waits for its verdict. The outbox's own gathering of answers went, since they come once a round anyway.

## At high rates

| first sitting, p50 and p99 in ms | without rounds | with 5 and 4 ms |
|---|---|---|
| 100,000 a second | 13.5, 51 | |
| 150,000 | 74, 1,219 | 58, 323 |
| 220,000 | | 908, 5,017 |
| Timed, 50,000 | 52, 84 | |
| Timed, 80,000 | | 66, 92 |
| Timed, 120,000 | | 258, 751 |

So rounds now come by themselves, from 30,000 a second. On real machines the lead found that the leader's thread fills with messages of progress reports, so those count too, and gateways then send them every 3 ms.
That took the timed wave at 20,000 from 11.6 cores to 8.5, with a p99 of 79 and then 66 ms. Other changes lie between those two runs.

In the second sitting nothing over 20,000 held: 100,000 had a p99 of 584 ms while 12 shards were cut anew, and a timed 80,000 had 446. The host was slower, but that build also deferred steps sooner whenever a replica was behind,
and made up to 6,100 snapshots a second where there had been 500. A replica with credit (below) no longer does that. **That wasn't measured, so no higher rate than before is claimed.**

## Snapshots cost more than their searches

Copying pages and freeing them was about 30% of a loaded replica's thread. One step in a hundred got a snapshot, mostly for a search of under a millisecond, and every step meanwhile copied what it wrote.

| µs a change, in the engines alone at scale 0.3, with each snapshot kept for 100 steps | in order | in the pool | deferred |
|---|---|---|---|
| As it was | 43.6, 37.8 | 12.3, 8.3 | 1.15%, 0.65% |
| **Eight times the limits in order, on credit** | 36.5, 33.2 | 2.9, 3.7 | 0.16% |

Fixed higher limits would make an incident's thousands of suspects each hold the line for longer. So a step earns 500 units of work, and once those are spent the old limits apply.
At 20,000 a second the credit made no difference that could be told from noise.

## Smaller things

- **A hot prefix with a standing loop** had 70% of one shard's thread look up marks, for each member of its layer. A count for each switch now rules out nearly all. It showed at scale 0.3, seed 6903, timed. The gain wasn't measured by itself.
- **News of a commit** was an append of its own to each follower. It now waits 5 ms for the next entries. I expected that to shorten the log's round, and so the median. The median was 4.7 ms with it, which is no better than 4.5 to 5.3 before.

## What is left

The rate is bound by cores. At 150,000 a second a change took 93 µs in verifiers, 26 in gateways, 26 in log nodes and 32 in the simulated switches, which is 27 cores. The replicas' profile is flat:
a judge spends 22% on writing the tables, 24% on the proof, 17% on naming suspects and 24% on brief searches. Lazy proofs, groups sent only to their shards, and clearing steps beside leaves would each save some 4% of the whole, by the probe's figures.
None is built, and nor is a standby that skips the proof. **500,000 a second needs a change to cost a third of what it does.**

The calm median stays near 4.7 ms, against 0.8.0's 3.1. It has two syncs in a row. Only [judging before the commit](verdicts-are-stored-first.md) would save one, and that isn't built.
The wholly gated wave had a p99 of 92 and 71 ms. Its slowest steps were a port's shut and a wide `out` filter, of 74 to 102 ms.
