# Filter lists that have nothing in common

Figures are thread CPU time in one engine, one run each, from `experiments/other-shapes`.

## The problem

Every workload of `gen` has labels by construction, so its filters were designed to be harmless or to be one known fault. To see
what that hides, I wrote a generator with no labels. It makes four other shapes of about 600 switches, with 24,000 to 60,000
classes, and draws changes blindly. I expected irregular graphs to be the trouble. They weren't: with no lists, or with 1,000 entries
on a tenth of the racks' edge ports, no step of 5,000 took over 84 ms.

With the same lists on a tenth of *all* switches, for all ports, every list is a standing `inconsistent` fault. No chart survives, and:

| | dragonfly | geometric | random graph | fat tree |
|---|---|---|---|---|
| Longest step | 564 ms | 1,365 ms | 5,888 ms | 14,660 ms |
| Mean step | 1.2 ms | 2.1 ms | 16 ms | 40 ms |
| Audit | not run | over 20 s | over 200 s | over 200 s |

The slow steps were all safe, and their counters all alike: one lead followed for each class, and nothing gained. A sketch suspected a
family, since it can't know that a new deny lies inside an old one. The exact core then refuted that for each host in turn.

## Judging

| option | result |
|---|---|
| Sketch with real sets for labels | Not built. It would make every sketch pay for the rare one that needs it |
| Put real sets into the finished formula, once for each family | Chosen. Longest steps 69, 192, 1,001 and 4,117 ms |
| Also narrow a redundant filter to the entries that it overrides | Kept: 81, 177, 851 and 3,515 ms, and the totals fell by a further 12 to 30% |

The substitution starts only after two suspicions that single headers didn't confirm, since an unsafe step is settled far more cheaply
by one header. The formula stays where it is, with a count of its diagrams' clearings, so a step that never needs it pays nothing.

I expected the narrowing to remove nearly all that was left. But a redundant deny usually overrides one permit that leaves `dst` open,
and then the area is as wide as before. The mean steps are now 0.18, 0.59, 3.1 and 7.7 ms.

What remains is three sketches for each group of hosts, and one for each host that fits no group: 14,772 of 24,000 on the fat tree, where
a host's own path passes other lists than its neighbours' do. Next I would give digests the step's focus, within which most lists are empty.

## Audits

I guessed that the surveys gave up. They didn't. An audit follows leads to the lists that aren't known causes yet, and it finds a lead's
lists by its match. A rack's list is never a cause, but shares `tcp/53` with forty that are, so that lead stayed open in every class.

Taking denies away only lengthens paths, so a survey may leave out the known lists and still has all other causes. It can't always do
so: beside a known list that denies the same, an innocent one then looks guilty. So a class with leads is surveyed both ways, and
families use the way that last won.

| step | dragonfly | geometric | random graph | fat tree |
|---|---|---|---|---|
| Leave out known lists | 1.9 s | 7.1 s | over 20 s | 10.1 s |
| Leads name only filters that meet the prefix | 1.4 s | 4.4 s | 19.9 s | 5.4 s |
| Prefer the way with fewer leads to known causes too | 1.5 s | 4.3 s | 18.5 s | 4.8 s |
| Leave a known list out even where it denies a whole class | 0.8 s | 1.2 s | 0.9 s | 0.3 s |

The third was a wrong guess at what the fourth fixed. Five shards of `larkspur` (seed 108) were audited in 0.37 to 0.86 s before, and
in 0.37 to 0.95 s after, with the same number of faults.
