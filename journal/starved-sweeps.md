# Sweeps that starve

A full `faults` waits for a sweep. In [the release check](release-check.md) it took 175 s after failovers, and on very busy cores it didn't answer. The code shows two causes.

| cause | remedy |
|---|---|
| A sweep's thread gets a tenth of what others get, however long that lasts | Once it has waited 5 s for a core, and longer than it has run, it moves to a thread of the usual priority |
| A sweep that a failover has made useless computes on, and holds a permit that the next one needs | It ends when it next yields |

For both, a sweep now yields before each read of the tables and each replayed step. One audit is still never interrupted.

## Options for the priority

A thread can't raise its own again.

| option | outcome |
|---|---|
| Never lower it | On paper: verdicts would share their cores with every sweep |
| Have the leader ask again, urgently, when somebody waits | On paper: it loses the work so far, and the ends of alerts would still starve |
| Move the unfinished future to another thread | Chosen. No message changes, and a sweep that finds idle cores never moves |

## Starvation was a wrong guess

With both remedies, seed 60101 of the fault check still waited over 120 s for `faults`. A profile showed one sweep at a full core, with 87% in `Replay::look`.
A backlog's classes are cut at every route that came and went in it, so each brief host route had a header, and each wide `expect` looked at all of them twice.

| option | outcome |
|---|---|
| Make a look cheaper: one walk of the oracle, and no witnesses | On paper, under two times |
| Follow fewer headers | On paper: more acceptances would be inferred from another header |
| Headers that the rules treat alike *at that step* share one look | Chosen |

We swept that run's whole history again, in a debug build on busy cores, once each way. It took 453 s of CPU before and 74 s after, and `faults` printed the same 305 lines.
A temporary check compared over 262,000 shared looks with the header's own, and none differed.

## What is left

A backlog's cost still grows with its `expect`s, so nothing bounds the wait. Where any switch has premises or interfaces, as in imported networks, no looks are shared.
The gain of the first two remedies isn't known. Nor is the cost to verdicts on a verifier whose cores are all busy.
A new leader still begins its sweep again, and audits and diffs keep their low priority.
