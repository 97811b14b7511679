# Steps that stalled a shard

Figures are thread CPU time from `experiments/broad-steps` and `experiments/other-shapes`, one run each, on a machine at load 50 to 180.
A first touch of a huge page took up to 24 ms there, so a trivial step now and then shows 40 to 140 ms. The counters tell those apart.

## A port beside a loop

`bench larkspur --job churn --rate 150000 --seed 13696` stalled for 45 s and more in its 23rd wave. The same waves through single shards
(`seed=13696 rate=150000 waves=24 over=40 10`) showed it in six minutes, and another of 11 s in the 12th wave. It took four things at once:

1. A default route looped in one pod, which is a defect in the chart of every other pod's aggregate.
2. A rack of that pod brought up a port beside a parallel one, so that only a new step of a cycle was sought.
3. The rack had a filter that sent one host out of that port. A door with such a filter was suspected for all headers, so each of the
   13,000 hosts of that aggregate was judged alone.
4. Each of those first got a pass over the network, to see whether it had any cycle. It had one, so all 0.8 ms were in vain.

| remedy | the step in wave 12, in shard 1 | in wave 23, the slowest of shards 0, 3, 6 and 7 |
|---|---|---|
| None | 10,375 ms | 34,233 ms |
| One pass for a whole family, over the union of its routes, as had been planned | Not built: the cycle is real | |
| No pass before a class's sketch | 104 ms | |
| **The pass only where the sketch would go to every entry, and the suspicion only for the filter's headers** | | 131 ms |

That sort of step was then still the slowest in waves with 3% broad changes: 157 ms for step 295066 of seed 7101, in shard 9. So a chart now clears parallel
ports whose switches lie on none of its cycles, and that step takes 0.4 ms. My first version left out switches whose filters forward, which were
just the ones that mattered. Wave 23 wasn't timed again after that. In those waves (two seeds of `larkspur` and `mesh`, five shards each) three trivial steps
took about 140 ms, and under 20 when played again with the allocator keeping its memory. No other took over 45.

I first guessed that the aggregate itself had a standing loop, and then that its sketch had given up. Printing the chart's defects, and
finding that the route's own test was never reached, left only the door.

## An expected fault

The gate sends an unsafe change again with `expect`. A kind was settled only by an unexpected witness, so such a step went through every
family, looking for nothing. A kind that has its witness is now dropped wherever `expect` covers the whole prefix.

| `expected seed=58771 15`, all 15 shards | before | after |
|---|---|---|
| Longest step | 45 ms | 11 ms |
| All broad steps | 4.3 s | 1.8 s |

That seed once gave the gate a p99 of 1.6 s. No step of it comes near that in the engine.

## No U-turns

With no U-turns on any transit switch, no leaf with a route at one joined a group.

| option | outcome |
|---|---|
| Argue from heights that a path which only goes down never turns | Unsound. A door that denies everything hides the way back, and its height with it |
| One flag for a sketch that has met any turn | Not built. One bad host route would set its whole family apart |
| Let a digest vouch that no filter leads back along an exit | Built, and unsound: a filter on an edge port makes no digest stale |
| **Note the ports by which a sketch came to each such switch, and the filters that led there** | `no-u-turns seed=3 broad=0.003 10 0 5`: the longest step went from 30,612 ms to 318 |

What is left is the doors, one for each port, each with a search of its route's port names. A bit set for each route would about halve that.

## Other shapes

Blind changes on fat trees, dragonflies, and random and geometric graphs, with lists on edge ports: 6,000 changes on 1,500 switches, and 30,000
on 600, with a fifth of them broad. Each ran in one engine, with 49,000 to 227,000 classes. Three causes showed.

| cause | remedy | before | after |
|---|---|---|---|
| A filter went, upstream of a standing loop. Its door was suspected of a new step of a cycle, which only the whole network refutes, class by class | Suspect it only if the loop leads back to a change, or passes a door that no start has | 156 ms, with 362 walks of the network | Under 40 ms |
| A rough sketch suspected thousands of hosts, and each got a header through the exact core before the precise sketch cleared it | After four in vain, the precise sketch goes first | 155 ms as a port came up, and 854 as it went down | Under 100, and 812: that step also has 9,900 hosts in no group |
| A wide deny went from a hub that a third of all hosts' own paths pass. Each got a new digest, and then a sketch | Count them as changed, which needs no digest | 1,245 ms | 854 ms |

The first would have been a stall at full size, where one walk takes 20 ms. The last figure is from a version that also counted leaves with stale
digests as changed. I took that out, since those would then never get a new one.

With [unrelated lists](unrelated-lists.md) on transit switches nothing was gained: the longest steps are 0.9 s on the random graph and 1.8 s on the
fat tree. A wide filter's time goes a third to sketches, a third to putting real sets in their formulas, and a tenth to the exact core. A narrow
route's goes to building each list's diagram again for each class, since sixty such lists don't fit the cache.

## Too complex

Two random networks with loops of rewrites got `too_complex` with shortcuts, and an answer without. In one (seed 30406209) the whole network took a million
steps, and the three nearer looks before it had used up the limit. The last look now gets a limit of its own if need be. In the other (3782700896, with
`--only-rewrites --few-u-turns`) the core alone takes 3.98 of its 4 million steps, and a later turn still passes the limit.

## Narrow changes

`peer`'s rate seemed to have fallen from 323,000 to 249,000 a second since 0.2.0, and its load to have doubled, but on another machine. Side by side under
`perf`, 0.2.0 took 5,440 samples for 400,000 changes and this code 5,130, apart from page faults. Loading took 27,600 and 29,900. So the difference was the machine.

On `larkspur` the profile is flat: 18% finds the class, 24% keeps up the chart, and filters take 16%. An array of keys for each block might save 5%, for 8 bytes a leaf. It wasn't built.
