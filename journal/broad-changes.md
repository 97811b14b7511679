# Judging a change over 2 million classes

Figures are thread CPU time in one engine that holds the whole workload, on a machine at load 20 to 100. A cluster divides
them by its shards. Compare them with each other only.

## The problem

A walk for each class takes seconds. The plan was to mark a child prefix *clean* when everything from its routes is
delivered, and to skip clean children. Reading the workloads showed why that isn't enough:

- Nearly every host has a route or two at random switches that falls back to its parent.
- 100,000 overlapping prefixes come and go above the hosts.
- Parallel paths have different lists, so "delivered" depends on the header.
- A clean mark depends on the parent. One broad fault would dirty a million marks, and its repair would have to redo them.

## Options

| option | outcome |
|---|---|
| The exact core on each class (commit 8a144d3) | Kept, as the fallback and as `shortcuts: false` |
| Clean marks that depend on the parent | Not built, for the last reason above |
| Children as a bitmap through the walk | Not built. It needs a set of children times a set of headers at each switch |
| One exact check, generalised to the classes that agree on the switches consulted | Not built. Random routes make the groups tiny |
| One sketch of the parent, and a test of whether each child's routes make a difference to it | Chosen |

The chosen test is local and keeps no state that depends on the parent. A child's route is harmless if it has the same outcome
as its switch has in the sketch and leads only lower. What is cached for a leaf, its exits, depends on its own routes alone.

## Bottlenecks, in the order they were met

| what was slow | cause | change | before | after |
|---|---|---|---|---|
| Any default route or group, scale 0.2 | The sketch gave up, and so did the core: see [filters](filter-lists.md) | Shared variables | 1.1 s and `too_complex` | 0.6 s for a group, 29 ms for a default |
| A group, scale 0.2 | Cache misses | See [the classes](class-structure.md) | 599 ms | 245 ms |
| The same | All eight planes were walked to compare two | Stop once the ports that stay cover those that differ | 245 ms | 152 ms |
| All uplinks of a rack go down, full size | Its peers counted as changed for every class, so each family was sketched from all entries | Follow gains upstream only while they last | 85 s | 0.76 s |
| A wide deny on one aggregation switch, scale 0.1 | Every host of the pod has an exit there, and was set apart | Note which switches a leaf's own paths enter | 1.58 s | 0.51 s |
| The same, scale 0.3 | Hosts' racks were visited, so their routes there seemed to matter | A route at a switch that no path enters is harmless | 5.0 s | 0.30 s at worst |
| A group, scale 0.1 | Three sketches for each rack's prefix: itself, its hosts, its moved hosts | Make the owner an exit for all three | 81 ms | 64 ms |
| A parallel port goes down, scale 0.1 | All of a switch's leaves were read to find that none changed | Look at its distinct actions first | 4.9 ms | 0.6 ms |
| A group, scale 0.3 | A bug: prefixes under an aggregate were sketched twice | Keep only the outermost | 108 ms | 73 ms |
| A deny rolled over all switches, scale 0.3 | Each sketched every family | Inside the fence, judge only what leaks | 102 ms | 0.06 ms |
| A wide filter on `wan`, scale 0.3 | Digests of prefixes that every router has were rebuilt in vain | Don't digest those, and share sketches by routes | 1.8 s | 0.75 s |

Two wrong guesses. Halving the number of sketches saved only a fifth, because reading a family for the first time costs more than
walking it again. And I took a parallel port that comes up for a change of nothing. It is a new step if its link lies on a
standing cycle, so it still costs a pass over the families.

## What bounded it

At full size the means are 44 ms for a safe default route, 114 ms for removing a wide deny, 142 ms for a group, 231 ms for a
parallel port that comes up, and 407 ms for all uplinks of a rack. The longest of 239 broad changes took 425 ms. Over nine shards
that is 5 to 45 ms, where checking in order allows about 5.

The profile is flat: each family costs some tens of microseconds of cold memory, between its routes, its
digests and its trunks. A default route rolled over all switches in 10 s needs about three times less, with nine shards.

[Charts](charts.md) now stand in front of all this, and it judges only what they leave.

Checking on a snapshot was not built. The engine's two sides last for one step, and a snapshot would need copy-on-write in every
table. Sharing the work between replicas needs nothing of the kind, and is what the cluster does.

## The audit

The first version ran the core on every class. With sketches it took 184 s at scale 0.2 and gave up on eight prefixes, because
a union of formulas over all entries is exponential. Leads need no union. Collecting them entry by entry, and trying single
headers before telling denies apart, brought it to 8.6 s at scale 0.1 with nothing given up.

Two more ways to pass the limit showed only at full size. In a shard, filters for other shards' addresses looked like leads for the
default route's class. And a loop through a filtered port was walked from every start. With both mended, one engine audits full-size
`larkspur` in 20 s (41 s on a busier machine) and `mesh` in 6.9 s, and a shard with 14 of the 100 pods' IPv4 addresses in 1.1 s.

## How far it is tested

The random comparison found three false `safe` answers in this code while it was written. A leaf written in the same step as an edit
of the topology was skipped. A loop on a switch that had just been added was missed. And a deny inside the fence was cleared although
the end of a tunnel delivered the header. Only the first showed within a thousand seeds, so long runs matter. The comparison had
few fences and few hosts for each prefix at first, and a third of its networks now have both.
