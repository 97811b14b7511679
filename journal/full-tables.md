# A full Internet table on a few dozen routers

Figures are thread CPU time in one of `wan`'s 15 shards, with 79,000 prefixes, from `experiments/shard-upkeep` on a busy machine.

## The problem

Every prefix is on nearly every router, so no class follows its parent, and a family's sketch stands for none of them. The engine
listed each leaf's 50 routes and shared a sketch among equal lists. Listing cost 2 µs a prefix. Worse, the shared answer went stale once
a kind had its witness, so every later prefix got a sketch of its own. Prefixes that hold others, and all prefixes in a network of over 64
routers, shared nothing.

## Options

| option | outcome |
|---|---|
| A chart for each prefix | Not built. A broad step would ask 79,000 of them |
| A running hash of each prefix's routes | Not built. Equal hashes prove nothing, so the lists would still be read |
| Store equal lists once, and sort the prefixes by pointer in each broad step | Chosen |
| Keep that sorting between steps | Not built. It is what to try next |

A write copies the list and finds it again, so lists are shared only in networks of up to 512 switches. A prefix with a few routes
joins the group of the prefix around it, if the sketch is indifferent to those routes.

| | before | after |
|---|---|---|
| Live heap after loading | 34 MB | 6 MB |
| The one safe wide filter that touched the shard | 612 to 703 ms | 24 to 42 ms |
| The longest unsafe wide filter | 580 to 751 ms | 30 to 41 ms |
| The longest safe group | 126 to 154 ms | 110 to 118 ms |
| The longest default route | 27 to 30 ms | 34 ms |

## Ports

That seed had no port change that mattered. On a cluster, another seed's wave fell seconds behind, and a port took 450 to 900 ms in each
shard. A sketch for prefixes from all over the address space has a variable for every narrow filter, so it gave up, and each prefix was
judged alone. In shard 0, over 8 s of the wave:

| a group of prefixes is | six unsafe ports | the longest | six safe groups |
|---|---|---|---|
| Sketched whole, with all filters | 3,852 ms | 836 ms | 434 ms |
| Halved while its sketch suspects too much | Stopped, after 148 s for two shards | | |
| Sketched without the narrow filters, if large. The prefixes that those name are judged alone | 571 ms | 144 ms | 132 ms |
| **The same, and judged class by class if it has eight or fewer** | 345 ms | 68 ms | 102 ms |

I had expected halves to meet few enough filters. They went on giving up, at 100,000 steps each time.

What is left of any broad step is the sorting, at 6 to 20 ms a shard.
