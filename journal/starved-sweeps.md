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

## What is left

The run that took 175 s wasn't repeated, so neither remedy's gain is known. Nor is the cost to verdicts on a verifier whose cores are all busy.
A new leader still begins its sweep again, and audits and diffs keep their low priority.
