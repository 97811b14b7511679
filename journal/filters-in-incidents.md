# Filters in incidents

A half-done roll-out of a deny or a default route, or one unmodelled rule, made the whole wave miss 100 ms. A model did this work. Engine figures are `replay`'s CPU time at scale 0.1 or 0.15 in three shards, on seed 11, in single runs on a busy machine.

## The cluster

Full size, on a quiet 32-core machine, with 10 s of patience. Single runs on fresh seeds, checked against the labels only. None was wrong. The build also had that hour's work on the sweep, the search and the line, so the gains aren't all from this entry.
It lacked the last two sections' changes. "Before" is from earlier sessions, on other seeds.

| | seed | the wave's p99 before, ms | after | the incident's own changes | unanswered |
|---|---|---|---|---|---|
| `bad-acl` | 33101 | 787 | 56 | **Endless** | 746 |
| `bad-default` | 33102 | 823 | 50 | **Endless** | 691 |
| `unmodelled` | 33103 | 11,415 | 51 | 7 ms | 0 |
| `nat` | 33104 | 191 | 32 | 407 ms | 0 |
| `cables` | 33105 | 1,389 | **112** | One of eight was **too complex** | 0 |
| `acl-tiers` | 33106 | 489 | **11,399** | | 0 |

`bad-deploy` ran only at a tenth of the size on a busy machine, where it answered everything. [`leak`](leaks.md) has its own entry.

## Narrow steps beside a roll-out

Each met some 400 marks that differ only in their switches. They were tested, sorted and split one by one, and at full size that alone passed the allowance for work in order. Now all but the first eight travel as one *run*.

| narrow routes through 57% of the wave, s in order | before | after |
|---|---|---|
| `bad-acl` | 8.5 | 5.5 |
| `bad-default` | 9.7 | 6.9 |

A calm day takes about 3. We weighed a forward walk that would ignore the marks, and a store that keeps them together. The first is a new argument that reads as many switches. The second must follow islands and owners.
Code that replaces a mark must not replace a run, or sites vanish: `join_summaries` and `join_crowds` pass over them. No case fails if marks of different lengths share a run.

## An unmodelled rule

Each broad step asked whether any changed state gains an end, and gave a lane to every host under a null route. Those slices can't pause, so they filled the pool.

- Where paths only go, a class that nothing delivers has no end to gain and no delivery to lose. So its null routes are left out.
- The sweep for gains now takes detours, which hosts inherit without a visit.

Together they took the broad steps from 1.4 cores at scale 0.15 to 0.14 at 0.1, and those over 100 ms from 87 to 4. They weren't measured apart. The trial's sharing of a doubt among shards needs a new message, and wasn't needed. A step that mends a broad fault still takes lanes.

## Edits of a deny: not mended

Each of `bad-acl`'s own steps takes 0.1 to 0.7 s at scale 0.15, and they come at 100 a second. A safe one needs about 1,000 blocks, each of which goes upstream through a pod or all racks.

- **Wrong guess:** that the blocks are prefixes whose routes repeat the class around them. [Letting those pass](../experiments/deny-edits/README.md) changed nothing.
- That hour's work on the sweep and the search took the steps from about 13 cores to 10.
- A local argument would give each upstream switch the claim "it sends elsewhere, or also to a sure denial". For a lifted deny, each host that has a route at a marked switch must still be read, so we estimate a factor of four, where twenty is needed. It wasn't built. The trial's atlas avoids that, by an index of each action's regions.

## Filters that name no VRF

The leader sent a filter only to its prefix's shards if it also named a VRF. `acl-tiers` and nodes as routers seldom do, so each edit went to all 30 replicas. Such a filter now has its prefix in each VRF, up to 16, and in the next one that may come. So the last shard still gets them all.
A reader feared that without it, a VRF that is turned down at the gate would leave that shard with stale filters. The test for that passes either way, since a tried step fetches on a fork. We kept it, so that nothing about new VRFs changes.
**That hasn't been timed on a cluster,** and we didn't find why this seed of `acl-tiers` is so much worse than the last. Its profile in the engine is flat.

## A new, empty switch

It touches every header, and an edit isn't swept. Its black hole is found at once, but loops and inconsistencies were then searched for beside every standing fault. No path comes to such a switch, so only black holes are sought.
By reading, that was `cables`' step that was too complex. It hasn't been run again.
