# Real dumps on the new engine

This is of [the engine's successor](one-engine.md), as it stands once that is joined to the cluster again.

With the proof and the core in place, the replay of Stanford's ACL trace didn't finish. 0.5.0 takes half a second.
That network has 16 switches, long ACLs, and 50 standing causes at its fullest. The proof is built for networks that are large and nearly sound.

All times are CPU seconds of single runs on a busy machine. Reruns differed by up to half.

## The wrong guess

We blamed the core's search, where every partial filter on a claimed path becomes a cube. So the first change brought back a judge that walks
class by class with BDDs. With every step handed to it, the trace was still at line 2,193 of 8,684 after 6.5 s.

A profile showed the cause: `Sifter::split` made a suspect of each part in which marks overlap, before any search began.

## Bounding the split

| bound on the split | the ACL trace |
|---|---|
| Its depth alone | line 1,631 after 6.5 s |
| Also 256 crossings for each mark | line 2,970 after 15 s |
| Also as many pieces as the touch has classes times switches, and past that one unbounded suspect | all of it in 2.0 to 2.9 s |

Sites pay when they spare the search most of the network. With more pieces than there are states to visit, they can't.
The bound grows with the network, so a broad step on a large one shouldn't meet it.

## The walk as a second way

The search gets `steps_per_visit` steps for each suspected class and switch. Past that the walk takes over, with the witnesses found so far.
If the walk fails too, the search gets its whole limit. Budgets count steps, so answers don't depend on time.

| `steps_per_visit` | ACL trace | steps walked | loop trace | steps walked |
|---|---|---|---|---|
| 0 | 2.2 | 8,556 | 5.7 | 7,238 |
| 100 | 3.1 | 1,707 | 4.9 | 2,683 |
| 1,000 | 2.9 | 27 | 4.4 | 2 |

The loop trace was timed before the split was bounded. Neither way wins clearly here, so we took 1,000, which leaves the usual step to the core.
The walk stays as a bound on the search, whose cubes can multiply. We didn't time the bounded split without it.
It is shorter than 0.5.0's: it clears a class by its changed states, or else compares the whole network, with no looks upstream in between.

`hopcheck-compare` has two set-ups for it: one walks every suspect, and one breaks the search off midway.

## Against 0.5.0

Results and kinds agree on every line, and audits list the same causes. The new binary's command line crates were built unoptimised.

| dump | `check`, 0.5.0 | now | `audit`, 0.5.0 | now |
|---|---|---|---|---|
| Stanford, ACLs (audit after half the lines) | 0.55 | 1.98 | 0.14 | 0.55 |
| Stanford, loops (likewise) | 3.0 | 3.4 | 0.52 | 0.94 |
| FRR lab, OVS lab | 0.02 | 0.03 | 0.02 | 0.02 |
| Cumulus (two), EOS (two), SONiC | | | 0.02 | 0.02 |
| Each of the 21 incidents | 0.02 | 0.02 to 0.06 | 0.01 to 0.06 | 0.02 to 0.06 |

The ACL trace is still 3.6 times slower. Two fifths of its time go to sifting marks, and a third to the search, with no hot spot in either.
