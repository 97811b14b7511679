# Audits that gave up, or took too long

Figures are thread CPU time for single shards of full-size workloads, from `experiments/shard-upkeep` on a busy machine.
[The audit's first design](broad-changes.md#the-audit) came before these.

## Too complex

A `larkspur` audit (seed 108) gave up on a /22 and on a host inside it. The first sketch had left just one filter in doubt. But the
audit then sketched the whole class again with a mark on every deny, which gave up, and so it ran the exact core on the whole class from
all 6,000 switches. That isn't exponential, only large: 600 lists, each joined with the lists near the destination, passed 4 million steps.

| change | effect |
|---|---|
| Run the core on the headers of each lead first | That shard: 5.3 s and two failures, then 0.5 s and none |
| Cut a class that takes over 200,000 steps in two, at the value or bit that best divides its filters | The fallback for leads that say nothing. A list of scattered masks has no such cut, and is refused as before |

The first also spared two other shards three or four passes for each of 50 hosts: 5.2 and 4.2 s became 1.0 s.

## One sketch for 11,600 hosts

One shard of `ipv6-only` took 10.9 s. A null-routed aggregate counted as wanted, because a filter delivered one address inside it. Its
sketch then carried a mark for each null route past every list, and gave up, and each host was audited alone.

I guessed that the entries' own filters made the formulas large. Leaving those out is sound, and is kept, but the sketch still gave up
(6.0 s). Two changes brought it to 0.6 s. A class that only filters deliver is audited as unwanted, apart from those filters' headers.
And when a precise sketch of a family gives up, the rough one is used, in judging too.

## Other seeds

On a cluster, seed 108's audit took 2.6 s. All 15 shards of six more workloads were then audited, with nothing too complex. The slowest
shard took 2.1 and 2.7 s on `larkspur`, 1.6 s on `mesh`, 2.2 s on `ipv6-only`, 3.3 s on `no-aggregates` and 3.8 s on `many-vrfs`.
