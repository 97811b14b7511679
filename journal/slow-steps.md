# Keeping slow steps from holding up quick ones

The turns described here were later replaced by [dealing](dealing.md), where snapshots are built and measured too.

## The problem

A narrow change costs one shard about 50 µs. A broad one costs every shard that it touches 10 to
400 ms, and the wave has 20 of those a second. Checked in order, whatever comes behind one waits.

Two kinds of figure follow. *Cluster* figures are from `hopcheck bench --recheck 0` at full size, one
run each, on an otherwise idle 32-core virtual machine. *Modelled* figures are from
`experiments/slow-steps`, on a busy machine. It times every step of a wave in every shard with the real
engine, and computes the queues of each design from those times, with no log or network. The engine was
getting faster all the while, so only figures in one table can be compared.

## The options

Modelled p99 over a wave of 10 s on 9 shards, with the longest broad wait in brackets, in ms:

| design | `larkspur` | `mesh` | built |
|---|---|---|---|
| in order | 1,096 (1,204) | 421 (442) | yes; it is what one replica does |
| one replica hurries, the other judges everything | 919 (1,204) | 300 (442) | yes, and replaced |
| the same, but it leaves only steps of over 8 ms | 463 (1,204) | 47 (442) | no |
| **two replicas take turns at slow steps** | 185 (447) | 43 (118) | **yes, the default** |
| the same, but both judge steps of under 8 ms | 161 (447) | 131 (201) | no |
| a third replica hurries, and two take turns | 152 (447) | 28 (118) | yes, with `--replicas 3`; not measured on a cluster |
| snapshots that cost nothing, each with a core | 40 (447) | 16 (118) | no |

The model's replicas strictly alternate. The real ones go by a hash of the position, because they
needn't agree on which steps are slow, so they collide somewhat more often.

Snapshots would be best, but that row is a bound. The engine's tables and caches are changed in place,
so a snapshot means another store, and cold caches for each check. A third replica costs half as much
memory again, for little.

## Wrong guesses

**That one replica should never take a slow step.** It seemed the only way that two slow steps close
together can't stall both, and it was built first (`experiments/slow-steps/one-thorough.patch` brings
it back). It lost for two reasons. The thorough replica of the busiest shard needed more than a whole
core, while its partner used a third to a half. And a switch's verdicts are given in its own order, so
a step that waits in that queue holds up all that its switch sends later, and the busiest switch sends
11% of the wave. The first model left that rule out, and showed the two designs level on `mesh` (10.6
and 11.4 ms). The cluster showed it: with one thorough replica, 10% of a 10 s `larkspur` wave was still
unanswered 5 s after its end, which is about the busiest switch's share.

**That a step's shape tells whether it is slow.** Leaving every family of over 32 blocks or trunks left
3.6% of narrow routes, most of which take under a millisecond, while a narrow filter that walked from
every entry still held the replica for up to 114 ms. Now a check has a budget of visits to switches, and
is left at once if it needs every entry or the exact core. About 2% of the wave is still left. The budget
counts work and not time, so that the simulation replays.

**That a replica which lags shows as lagging.** It was measured against the verdicts given, which wait
for its own turns, so a slow machine kept its turns and delayed them without limit. A test with a slow
verifier found that. A replica is now also measured against its partner.

**That applying is always cheap.** A port change took 4 to 38 ms just to apply, on both replicas, until
the engine stopped going through the switch's leaves. Emptying a cache still stalls a replica for 20 to
130 ms now and then.

## How many shards

A broad step's cost goes by the shard's classes. On the cluster, over 15 s, with replicas taking turns:

| workload | shards | p50 | p99 | longest broad | p99 of the commit alone | verifiers' cores | one copy |
|---|---|---|---|---|---|---|---|
| `larkspur` | 9 | 4.1 ms | 523 ms | 1,129 ms | 10.9 ms | 9.6 | 2.5 GiB |
| `larkspur` | 15 | 3.8 ms | 265 ms | 596 ms | 13.1 ms | 9.1 | 2.9 GiB |
| `mesh` | 9 | 3.3 ms | 13.5 ms | 98 ms | 9.4 ms | 6.3 | 1.8 GiB |

So verifiers now take threads for all of the machine's cores, which gives 15 shards on 32. The price is
memory, since each shard copies the filters.

## Storms

On `larkspur` with 9 shards, no broad changes, and both storms in one run of 9 s, the drain's last
answer came after 2.4 s and the hot prefix's after 1.2 s, and the wave's p99 was 1.8 s. A drain's change
costs 30 µs in both replicas, and they fall unevenly on the shards. The two roll-outs weren't run on a
cluster. Two thirds of their steps in a shard are slow ones, at 600 changes a second each, and the
experiment didn't finish judging the first seconds of all four storms in 200 s.

## With a faster engine

The engine's later work took `larkspur`'s p99 under 100 ms with no change to the scheduling. These are
all the runs of one build, on the 32-core machine while builds and tests also ran there. The load
average is from each run's end, and includes the run. No answer was wrong.

| run | load average | p50 | p99 | longest broad | p99 of the commit alone |
|---|---|---|---|---|---|
| 15 s | 36 | 5.1 ms | 71 ms | 443 ms | 19 ms |
| 15 s | 36 | 5.5 ms | 73 ms | 729 ms | 39 ms |
| 15 s | 45 | 1,155 ms | 4,317 ms | 4,664 ms | 1,124 ms |
| 15 s | 32 | 5.3 ms | 65 ms | 349 ms | 18 ms |
| 15 s, seed 2 | 38 | 5.2 ms | 49 ms | 311 ms | 25 ms |
| 120 s | about 30 | 4.9 ms | 66 ms | 907 ms | 18 ms |
| 15 s, the allocator never returns memory | 20 | 4.7 ms | 63 ms | 436 ms | 29 ms |
| the same | 49 | 603 ms | 1,838 ms | 2,751 ms | 369 ms |
| 15 s, 24 shards | 43 | 70 ms | 1,109 ms | 1,521 ms | 293 ms |
| 15 s, three replicas | 58 | 2,769 ms | 9,935 ms | 10,816 ms | 758 ms |

In the four runs of over a second the commit itself was slow, and the machine was short of cores. So they say
nothing about more shards or replicas, only that the cluster needs its 16 cores.

Three things were tried, and none was kept.

**Other ways to give out slow steps.** Modelled from one timing of a 15 s wave on 15 shards, in ms:

| a slow step goes to | p99 | p99.9 | longest | p99 if every step took twice as long |
|---|---|---|---|---|
| a hash of its position, as built | 36 | 86 | 225 | 1,546 |
| each replica in strict turn | 33 | 74 | 197 | 1,986 |
| the replica that is free first | 32 | 71 | 197 | 1,545 |
| both if it is narrow, and otherwise by hash | 39 | 85 | 225 | 6,079 |
| one replica if it is narrow, and the other if it is broad | 19 | 61 | 295 | 4,195 |

Choosing the free replica gains a tenth. The last design gains more, but gives up the headroom that taking
turns was chosen for. A second timing, under a profiler, gave 126 ms for strict turns, so the model is noisy too.

**Cheaper tests first** when a precise label asks whether a filter names another shard's addresses. Those
searches led the profile of unsafe default routes. But side by side in one shard, those steps took
777 ms in all before and 827 ms after.

**Blaming the allocator for stalls.** A trivial step sometimes takes 20 to 80 ms, and two timings of one wave
stalled at different steps, so a cache that fills is unlikely to be the whole cause. Keeping freed memory
(`MIMALLOC_PURGE_DELAY=-1`) gave 63 ms above, which is too close to the other runs to tell. [The likely cause](memory.md#the-pauses) is the two together.

## What bounds it now

- The cost of broad steps: 35 of the 63 s that judging 15 s of `larkspur` takes. No way of scheduling them
  brings the longest broad wait under the cost of the dearest one in one shard. That is a wide `in` deny added to or
  removed from one switch, at 120 to 320 ms in one shard and about 20 ms in most. There it needs a sketch for each of
  about 160 families and 110 leaves. Four such steps within a second made the worst second of most 15 s runs.
- Safe narrow filters that walk from every entry, at about 4 ms each. One shard had 895 of the 2,151 that were left,
  and twice the work of any other. It has the least headroom.
- The commit. Its p99 alone was 9 to 13 ms on an idle machine, which leaves nothing of a 10 ms target.

Next to try: share one sketch among the families behind a wide deny, and have replicas take turns at quick
steps too when a feed is long, which could nearly halve a drain.
