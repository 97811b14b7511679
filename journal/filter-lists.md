# Judging changes under lists of 1,000 entries

Figures are thread CPU time on a machine at load 20 to 100.

## The problem

A tenth of `larkspur`'s switches have 250 to 1,000 entries, and no two lists are alike. One route change on a rack passes 64 of
them. Whether it is safe depends on what they mean: the eighth plane's spines deny things that are denied at the far edge
anyway, and a pod's switches share a policy with a little drift.

## Options

| option | result on `larkspur` at scale 0.2 |
|---|---|
| Sets of real headers, each list cut down to the class first | Exact, and kept as the core. A host's whole network took 0.5 to 1 s, and a default route's own class passed the limit |
| Comparing sets of lists by identity | Not built. No two lists are equal, so it would clear nothing |
| A free variable for each entry (commit 4b85053) | Narrow routes took 189 µs and narrow filters 2.7 ms on average. Sketches of a /0 gave up, and nine changes were `too_complex` |
| A free variable for each set of entries that always come together | Chosen: 95 µs and 1.8 ms at once, and 41 µs and 0.4 ms after work on cache misses. None is `too_complex` |

I had expected diagrams over entries to be small, since each list is just a union. They are, but every operation on one walks its
whole chain, and the chains of 40 pods interleave. Refining a partition of the entries makes a pod's policy one variable, and
each stray deny another.

Free variables lose the fact that one match lies inside another, and the eighth plane needs exactly that. Testing every pair of
lists would be general but quadratic. I kept one such fact instead: what most edge ports deny is a single variable, which the
entries inside it imply. A network that relies on some other containment gets right answers, from the core, more slowly.

## Order of work

An unsafe change rarely needs sets at all. The sketch names the matches that a witness must meet, and the core is run on one
header from each, where every set is all or nothing. Sets are needed only to prove that a suspicion is false.

Marks on losses were first one variable each. A union of marked formulas is then exponential when the marks sit above the
filters' variables. They are now values of one selector.

## Our own diagrams

`oxidd` was the planned library. The engine has about 200 lines of its own instead, for three needs: a limit counted in steps,
inside the recursion; throwing all nodes away at once with no reference counts; and any number of variables, added on top as
lists arrive. `experiments/oxidd-sets` puts `oxidd` 0.13 behind the same interface. One run of each, side by side, in single shards:

| | our own | `oxidd` |
|---|---|---|
| `larkspur`: indexing, 10,000 steps, an audit | 2.7 s, 0.21 s, 2.5 s | 3.9 s, 0.27 s, 2.5 s |
| The same, peak resident memory | 254 MB | 284 MB |
| `wan`: nine unsafe wide filters | 163 ms | 779 ms |
| `wan`: the two safe groups that touch the shard | 108 and 118 ms | 373 and 2,982 ms |

Where sketches settle nearly everything, it makes little difference. On `wan`, 77% of all time was inside `oxidd`'s own operations and
collections, and 2% in taking its locks, so the adapter isn't what lost. The 2,982 ms may be a sketch that ours would have cut off: `oxidd`
can be stopped only between operations. It also starts two threads for each manager, and can add variables only at the bottom, so
262,144 had to be made in advance. Ours stays.

The limit is 4 million steps for one class. Reaching it took about 1 s on the busy machine. A list that passes it on its own is
remembered, so later changes that need it are refused at once.

## Lists that forward

Stanford's loop trace gives each port a filter for every route, up to 900 of them. It was in the tests from the start, but
nobody had timed it: `check` took 65 s, or 8 ms a change, against 0.3 s for the same routes without those filters. Each edit
built all of a switch's lists again, and outlined each in quadratic time, since a short prefix's atom names every longer one.

| version, on a busy machine | the whole trace |
|---|---|
| As it was | 65 s |
| Lists edited in place, and a *table* outlined only for the class at hand | 24 s |
| A sketch gives up on a prefix for which that is still a table | 8.2 s |
| Searches upstream and for the rule that acts use the list's index | 4.8 s |

Giving up sends a prefix's classes to be judged one by one. With a fixed threshold of 16 filters, a few dozen redirects on
one switch would have done that to 2 million classes, so a table must also have a filter for one class in 64.
