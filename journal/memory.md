# A shard's memory, and its pauses

Figures are from `experiments/shard-upkeep` on full-size `larkspur` in 15 shards, unless a cluster is named. Times are thread CPU
time, on a 32-core virtual machine at load 30 to 80.

## The problem

One copy of the verifiers took 2.70 GiB after loading and 3.5 GiB after two minutes of the wave. The target is 2 GiB, and 1.2 times
the first figure after 45 million operations. Trivial steps sometimes took 20 to 130 ms.

## Where the bytes were

The shards held 2,297 MB of live heap after an audit. By `heaptrack`, one of the ten shards with IPv4 hosts had 150 MB:

| what | MB | change |
|---|---|---|
| Fans, at 24 bytes a spoke | 49 | 4 bytes a spoke: the switch's number, or a place in a table of the unusual ones |
| Leaves, their routes and their columns | 26 | None |
| Actions: their text, a table by id, and a map for each switch | 18 | The maps hold ids, not a second copy |
| Filters | 11 | One pool for the process, since every shard has those that leave `dst` open |
| Filters by id, in a B-tree for each switch | 4, and 10 in an IPv6 shard | A hash table of pointers |
| Trunks' routes | 4, and 16 in an IPv6 shard | None. Two bytes a route would save about 60 MB in all |

The first, third and fourth took that shard to 105 MB. Side by side with the old build, its broad steps also took about 40% less
time, since a wide fan is now a few cache lines. [Charts](broad-changes.md) then added 30 MB or more to an IPv6 shard. A third of
that was a copy of every filter's match, which is now a pointer.

On a cluster, one copy then took 1.90 GiB after loading, and 1.94 GiB after 1.2 million changes with broad ones among them
(`hopcheck bench larkspur --job churn --rate 60000 --seed 211 --recheck 0`, stopped early).

## The allocator

Ten shards on ten threads of one process, with 976 to 994 MB live:

| mimalloc | resident MB |
|---|---|
| As it comes | 1,312 to 1,353 |
| No huge pages | 1,185 |
| No huge pages, and freed memory returned at once | 1,088 |
| **No 4 MiB pages for objects of 84 to 512 KiB** | **1,162** |
| The same, and freed memory never returned | 1,187 |
| The same, and freed memory returned at once | 1,114 |

An array with an entry for each of 6,000 switches falls in that range, each in a size class of its own, and huge pages made the unused
rest of its page resident. Turning huge pages off saves as much, but made narrow routes 1.45 to 1.7 times slower and broad steps 1.4
to 1.9 times. Returning memory at once causes the pauses below, and never returning it would keep a moved shard's memory for good.

## What grew

| what | was | is |
|---|---|---|
| Fans | Emptied whole at 1.5 times their loaded size, after which every action was resolved again | Counted. A freed fan's id and span go to the next of its width |
| Atoms of deleted filters, and the filters that they hold | Kept until all lists were learnt again, in one step | Marked and freed, 16 switches or 128 atoms after each filter step |
| The filter pool | Swept whole | Swept in 4,096 parts |
| Sketches' caches | 500,000 items | 125,000. On 100,000 steps, 60,000 items were within the noise of 500,000 |
| The exact core's caches | 250,000 nodes, 11 MB | An eighth of that, and the whole only while they fill within 200 steps |

Counting each atom's lists would have been simpler than marking, but costs a pass over a list of 1,000 for each edit.

Two shards took all their steps of a wave of 45 million changes, with the broad ones applied but not judged. This was before charts, and
before the last row above. In MB of live heap, at each million of the shard's own steps:

| shard | loaded | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|---|
| IPv4 | 105 | 122 | 124 | 125 | 126 | 127 | 127 | 128 |
| IPv6 | 115 | 132 | 140 | 140 | 142 | 142 | 143 | 144 |

## The pauses

The first touch of a fresh 2 MiB page took 0.08 ms at the median, and 5.6 ms at the 99th percentile. The slow ones are probably
pages that the virtual machine had given back to its host. mimalloc returns freed memory after a second, so a cache that was dropped
and doubled its way back touched several such pages in one step, at a different step in each run.

So caches keep their memory when they are emptied, the long lists get room to grow after loading, and the large hash tables grow in 64
parts. A replica's report of its size also visited every switch twice a second, for an estimate of bytes that nothing read.

With steps only applied, none of 297,000 narrow ones then took over 0.4 ms. A port or a group of the busiest switch still takes up to
7 ms to apply, which goes to finding the leaves that it changes.

## Under churn on a cluster

One copy grew 1.73 times over 39 million changes. These runs are of `hopcheck bench larkspur --job churn` at 100,000 to 110,000 a
second, with seed 1 and 15 shards, on virtual machines of 8 cores. One copy began at 1.8 GiB.

| | million changes | times the first figure |
|---|---|---|
| As it was | 25 | 1.43. It jumped by 0.26 when a shard was split |
| No splits | 25 | 1.26. It jumped by 0.07 in a wave that fell 2 s behind |
| No splits, and the steps that a replica has left kept encoded | 22 | 1.15 |
| The same, with no huge pages | 45 | 1.17 |
| Splits, and merges back to 15 shards | 34; 45 | 1.36; 1.51 after more splits |
| **The same, and freed memory returned in pieces of any size** | 45, in three runs | **1.21, 1.19 and 1.17** |

The last of those three had 1.31 at 41 million, in the middle of a split. So the target of 1.2 is only about reached.

I expected merging to be enough. But replicas are built side by side, so their pages are interleaved, and mimalloc had been told to return
only whole huge pages. A dropped replica gave next to nothing back. Breaking huge pages up costs replicas 4% more time (3.5 to 5.3% in
five pairs of `experiments/replica-costs`), and made no difference to the wave's p99 in five pairs. An arena for each replica would avoid
that, but needs unsafe calls into the allocator.

No leak was found. By a sampling allocator, four shards' live heap grew by 13% over 12 million changes, in many places: caches that start empty, and
lists and outlines that are copied when edited.

### Merging by peaks

At 150,000 a second, later runs had 1.07 to 1.37 times on the way, and one ended at 1.29. A merge had to wait a minute after the last split, and then took the lightest
pair that was cold at that moment. In a lull between two waves, that would be the parts of the shard that had just been cut. Each shard now keeps a peak that wears off
over a minute or two, and the pairs whose peaks are low are merged with no wait.

One run of `hopcheck bench larkspur --job churn --rate 150000 --seed 1 --recheck 0 --server ...`, with three verifiers on machines of 8 cores:

| million changes | 0 | 1.5 | 4.5 | 7.5 | 15 | 30 | 45 |
|---|---|---|---|---|---|---|---|
| times the first 1.80 GiB | 1 | 1.12 | 1.18 | 1.09 | 1.13 | 1.17 | **1.19** |

It was back at 15 shards by 5 million, and no sample was higher than the last. Every answer matched its label. Each 10 s had a p99 of 68 to 585 ms, through
tunnels, but for the third, which had 13 s while one shard was busy. That step wasn't traced. What is left is the engines' own slow growth, so the margin is small.
A first try at 200,000 a second, with all 6,000 connections through one machine's tunnel, got 50,000 answered and 66 `unknown` (`held`) in its first wave, and was stopped.

## What every shard must copy

The same base in more shards shows it. Figures are for one copy, just after the load.

| | shards | GiB | shards | GiB | each shard more | the rest, for each region |
|---|---|---|---|---|---|---|
| `larkspur` | 15 | 1.79 | 30 | 2.34 | 38 MiB | 1.23 GiB |
| `five-regions` | 36 | 15.0 | 72 | 19.9 | 139 MiB | 2.02 GiB |

So a third of the memory is such copies in both, and **the rest is 1.64 times as much** for each region, against a target of 1.25. A guess, which wasn't
measured: a chart takes two bytes for every switch of the network, and so five regions have five times as many charts, each five times as large.

## What bounds it

A shard's share of the routes is about 30 MB. The rest is what it keeps for each of the 6,000 switches: actions, fans, filter lists
and what is worked out from them. That goes down only with fewer shards, or with one copy for a process, which would put a lock or an
atomic count on every write. So 1 GiB is out of this design's reach at 15 shards.
