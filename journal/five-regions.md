# Five regions, and more verifier machines

**Both targets are missed.** Five regions keep up with five times the wave, but not with its waits, and the rate grows less than
the number of verifiers. Each figure is one run. [The last section](#a-third-time) has the latest.

## Method

The machines are virtual, with processors that differ by up to a factor of two and hosts that are sometimes busy. All traffic
has TLS and goes through user-space tunnels, which use the machines' own cores. That puts 10 to 20 ms into the median wait,
so a p99 of 10 ms can't be shown here. `experiments/many-machines` played the switches, open loop, on machines of their own.
It checked every answer against its label. None was decided again from scratch.

## One region on 32 cores

Three log nodes of 3 cores, two gateways of 4 and three verifiers of 5, with a connection for each switch. The whole `larkspur` wave ran for
120 s. All 2,399,376 answers were right. p50 was 19.7 ms and p99 59 ms, of which the acknowledgement had 46 ms. The longest broad wait was
319 ms. The verifiers used under 2 cores in all, and the tunnels about 3.5.

## Five regions on 160 cores

Three log nodes of 8 cores, ten gateways of 4, and twelve verifiers of 8, with 48 shards. Eight more machines held a connection for each of
the 30,000 switches. The 241 million rules loaded in 136 to 158 s through one more gateway, and a replica took 16 to 32 s to build after a restart.
0.1% of the changes were broad.

| changes a second | p99, earlier engine | p99 at 58d62c0 | acknowledged, p99 | longest broad |
|---|---|---|---|---|
| 20,000 | 352 ms | 40 ms | 32 ms | 124 ms |
| 40,000 | 285 ms | | | |
| 50,000 | | 1,077 ms | 61 ms | 1,265 ms |
| 100,000 | 6% unanswered | 59% unanswered | | over 10 s |

Each lower rate ran for 10 s, and the highest for 20 and 40 s. At 50,000, one safe change got `too_complex`. No other answer differed from its label.
It was [probably a handover](standing-faults.md#too-complex-at-30000-switches).

- **Capacity isn't the limit.** Between stalls at 100,000 a second, most replicas were 10 to 30% busy, the leader used 2 to 2.5 cores,
  and a gateway 0.4.
- **Single steps are.** Now and then dozens of replicas are busy for seconds at once, as only a broad step makes them. In the last run
  several reported nothing for the last 20 s. The steps weren't identified. The exact core's cost grows with the switches, and every
  shard meets all 100 broad changes a second, so five regions are up to 25 times the broad work for each shard. Only
  [cutting by region](a-hundred-larkspurs.md) divides that.
- **A stall looks like load.** Shards were split after such steps, which can't help, and building kept the followers busy.
- **Memory is 1.7 times as much for each replica**: 369 MiB after the load, against 219 MiB in one region, whose replicas had more rules each
  (6.9 million against 5.0). The part that every shard must copy wasn't measured apart.
- A first run ended in a p99 of seconds at 20,000 a second, on an earlier engine still and with one machine's switches missing. The leader
  also lost and regained its office three times near the end of that load, which went on unharmed.

## More verifier machines

`larkspur` at scale 0.25 with no broad changes, on verifiers of one core, whose tunnel and relay leave about 0.6 of it to replicas. The log
nodes had 8 cores, and the switches shared 16 connections to ten gateways. The rate rose by a fifth every 5 s or more, on one
cluster for each size, so the leader had to reshape as it went.

| verifiers | highest rate with a p99 under 100 ms | its p99 | share of linear | at the next rate |
|---|---|---|---|---|
| 2 | 36,000 | 78 ms | | 128 ms |
| 4 | 36,000 | 43 ms | 50% | 345 ms |
| 8 | 86,000 | 69 ms | 60% | 946 ms |
| 16 | 150,000 | 96 ms | 52% | 421 ms |
| 32 | 150,000 | 54 ms | 26% | 78 ms, then 129 ms |

The 16 had 133 ms for 5 s at 120,000, on the way up. Earlier runs on 4 and 8, which began at 40,000 and 60,000, failed at 52,000 and 60,000:
a cluster that starts out overloaded reshapes slowly. No answer was wrong.

**What the first runs on 32 machines showed.** They fell seconds behind at 160,000 a second with most machines a third busy. The new
halves of hot shards were built on the very machines that ran those shards, because a shard that is being replaced was left out of its
verifiers' burden. That had been done on purpose, for a cluster of four. The builds then took half of a core that was needed. Now
such a shard counts, builds run at a low priority, and a silent replica keeps its chunks while its partner is as far behind. After
that the same cluster had a p99 of 135 ms at 216,000 a second, and 123 ms of it came before the acknowledgement.

**More shards made it worse.** With 32 shards on the 32 machines, in place of 16, the acknowledgement alone had a p99 of 0.9 s at 150,000 a second
(one of the eight machines' answers was lost). The replicas were under 30% busy. So the limit is the leader's sending, here through one tunnel: every
batch means a message to each replica, with all of its filters and groups. [Dealing](dealing.md) found those nearly free for the replica, and
concluded too soon that they needn't be routed.

**With few machines the shards are too coarse.** Four machines start with two shards, one of which has most of the traffic. Cutting it gives six
replicas for four cores. And the low priority has a price: on a machine with no time to spare, a replica was still
unbuilt 15 s later, so that split never came.

To try next: send a replica the chunks that it only applies in fewer, later messages; send a verifier each filter and group once for
all its replicas; and cut all shards afresh by load in one round, where now each round takes about 5 s and splits only the hottest.

## Again, with even shards

These runs followed [the work on high rates](high-rates.md), and on broad steps. The tunnels added only about 3 ms this time, so
part of the gain is the machines'. No answer differed from its label.

**Five regions** had three log nodes and twelve verifiers of 6 cores, and 36 shards at first. Eleven machines of 8 cores each had a gateway
and their share of the 30,000 switches, with a connection for each. The base loaded in 101 s. Each row gives the range over stretches of 5 s.

| changes a second, 0.1% broad | for | p50 | p99 | longest broad |
|---|---|---|---|---|
| 20,000 | 10 s | 8 ms | 14 to 41 ms | 182 ms |
| 50,000 | 10 s | 13 ms | 35 to 104 ms | 201 ms |
| 100,000 | 40 s | 19 to 24 ms | 135 to 220 ms | 367 ms |

Replicas were 10 to 30% busy at the highest rate, so the tail is still single broad steps. Memory for each replica wasn't measured again.

**More verifier machines**, as above, but with a gateway on each of one to four machines that played the switches. The rate began at
about a third of what was expected, for 15 s.

| verifiers | before the last change | highest rate with a p99 under 100 ms | its p99 | share of linear | at the next rate |
|---|---|---|---|---|---|
| 2 | 65,000 | 65,000 | 17 ms | | 102 ms |
| 4 | 40,000 | 103,500 | 93 ms | 80% | 708 ms |
| 8 | 152,000 | 126,000 | 37 ms | 48% | 105 ms |
| 16 | 176,000 | 245,000 | 46 ms | 47% | 282 ms |
| 32 | 231,000 | 280,000 | 36 ms | 27% | 149 ms |

The 4 had 243 ms for 5 s at 69,000, during a merge. The last change was to merge at once where replicas share a core. Before it, the parts of
a hot shard left some machines with two replicas and no idle time, and others three quarters idle.

The rates are 1.5 to 2.9 times the earlier ones, and the shares of linear are no better. On 8 machines a change costs the replicas 17 µs,
against 15 on 2, so little is lost to what every shard is sent. But shards are cut by the share of a core that they use, and a machine
that is half as fast, or has a quarter of its time stolen, is full first. On 32, 143 of the 149 ms came before the acknowledgement: the leader is the limit.

## A third time

These followed [the end of the cliff](high-rates.md#the-cliff-at-370000), and filters being sent only where they can match. All sizes ran at once, on
machines of their own, and the median wait at the lowest rates was 8 to 28 ms, mostly in the tunnels. No answer differed from its label, and none was decided again from scratch.

**More verifier machines.** The figures are the highest rate, in thousands a second, that had a p99 under 100 ms for its 5 s. The first two runs were on the
same machines. The last had a later engine, and its 4 verifiers began with 80 s at the lowest rate.

| verifiers | after 15 s at the lowest rate | after 30 s | after 45 s | the last as a share of linear | at its next rate |
|---|---|---|---|---|---|
| 2 | under 38, where it began | 31 | 54 | | 461 ms |
| 4 | none for long | none for long | 58 | 54% | 622 ms |
| 8 | 145 | 121 | 174 | 80% | 238 ms |
| 16 | 274 | 190 | 228 | 53% | 121 ms |
| 32 | 311 | 259 | 259 | 30% | 107 ms |

In the last run the 2 had 176 ms at 45,000, the 4 had up to 392 ms at lower rates, and the 16 had 318 ms in their first 5 s. The first had up to 277 ms on 8 and 16 during cuts.
A share of linear rests on one pair of machines, which varied by 1.7 times: against the second run's pair, its 8 and 16 had 96 and 76%. Only the 8 are
clearly better than before. Each size has a limit of its own:

- **On 4, building.** A machine of one core is full when its replica has 0.6 to 0.7 of it. A build gets what is left, and took 15 s to over a minute. The hot shard's cut,
  two moves and a merge come one after another, and in no run did the cluster get to two even shards.
- **On 8, the machines.** The shards were within a fifth of each other, and all were full together.
- **On 16, uneven shards.** The busiest had three times the load of the idlest. A shard is cut only at 1.6 times the average, and only whole neighbours are merged.
- **On 32, the leader.** Replicas were under half busy, and the wait came before the acknowledgement. In an earlier run, with filters still sent everywhere, its thread was 80%
  busy at 350,000 to 400,000 a second: a third of that in the kernel, and half in placing steps. The tunnel took another core.

Next I would move the boundaries between neighbours, to level shards with no change in their number, and build a cut's parts directly where they will stay.

**Five regions**, on the same cluster as before, twice.

| changes a second, 0.1% broad | p99, first run | p99, second | acknowledged, second | longest broad |
|---|---|---|---|---|
| 20,000 | 29 to 66 ms | 21 to 26 ms | 17 to 19 ms | 239 ms |
| 50,000 | 51 to 133 ms | 91 to 124 ms | 23 to 25 ms | 254 ms |
| 100,000 | 178 to 417 ms | 140 to 341 ms | 29 to 54 ms | 483 ms |

That is no better, and nothing here was aimed at it: replicas were 10 to 40% busy, and the tail is the broad steps of 0.2 to 0.4 s that every shard meets. Only a cheaper
broad step, or [cutting by region](a-hundred-larkspurs.md), would move it. [Memory](memory.md#what-every-shard-must-copy) is 1.64 times one region's, apart from what every shard must copy.

The run with the switches on [1,000 machines](thousand-machines.md) wasn't repeated.
