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

Groups and default routes gain little. Sorting costs about 80 ns a prefix, and a group's time goes to diagrams: a sketch for prefixes
from all over the address space has a variable for every narrow filter.
