# Knowing every answer of a wave without working it out

## The problem

A 120 s wave has 2.4 million changes over 48 million rules, and every answer is to be checked. The
from-scratch checker takes 0.3 to 0.8 s for one narrow verdict at that size (one thread, busy
machine), so it can't supply them. And the cluster, not the generator, chooses the order of different
switches' changes: after a failover they are hundreds of milliseconds out of their planned order, and
after a stall five seconds.

A verdict is about *new* findings, so nearly anything can depend on order. With a black hole standing
on one of eight planes, a harmless change of ECMP set that adds that plane is unsafe.

## Options

| option | why not, or why |
|---|---|
| Compare with `hopcheck check` on the cluster's order | It is the same engine, so it checks the cluster and not the verdicts |
| Chain all changes with `after` | It takes away the freedom whose handling is being tested, and makes one slow connection hold up all |
| Give faults their own switches and prefixes, apart from the churn | Easy, and too easy: no broad change would cover a faulty class, which is the engine's hard case |
| Make the set of findings independent of the safe changes | Chosen. Faults lie among the busy prefixes, under every default route that changes |

Only the last was built. Its rules are in docs/workloads.md. `after` is used for one thing, a
handover between two switches, where the order is the point.

## What had to be given up

- **A drained or down aggregation switch.** A spine has one link to each pod, so a pod that lacks an
  aggregation switch is a black hole on that plane for everyone else, and every ECMP change that added
  the plane would be unsafe. Spines are drained, empty and down instead, and racks are empty and down.
- **A safe port change on a plain Clos.** For the same reason there is none. Each rack and aggregation
  switch got one doubled link, and the wave takes the second cable down and up.
- **A safe removal of a wide deny.** It lets traffic into every standing fault, so it is unsafe, and
  its kinds would depend on which passing faults stood at the time. Faults of all three kinds
  therefore stand for good, which fixes the label at "all three". For a removal that is safe, the deny
  has a mask that leaves out the addresses where faults are planted.
- **Cutting an address off in the main space.** An entry with a broad partial black hole would gain
  `cuts off` from a narrow loop, so the loop's kinds would depend on order.

## Mistakes that the from-scratch checker found

The labels were argued on paper first, then decided change by change in shuffled orders, on waves
with 20% broad changes so that episodes overlap.

1. On the mesh, the standing inconsistency was a deny of one TCP port. Lifting a wide deny of another
   port then found two kinds, not three.
2. Restoring a wide permit let one flow through again, into a broad loop that happened to stand on an
   aggregation switch in the same pod. It showed in one of eight shapes, at one seed. That flow now has
   a route of its own, which broad faults don't touch.

Two more showed as hangs, at the least size: there were fewer free keys, and fewer spare hosts, than
the generator wanted to draw.

## Deciding 1,000 verdicts again

The first version went through the wave in order and judged the samples one by one. Before the
checker kept filters on destinations out of its symbolic work, 50 narrow verdicts hadn't finished
after 100 s. After that, 1,000 would still have taken about ten minutes.

Samples now run on all cores, each on a copy-on-write clone of the tables. A clone keeps alive the old
routes of every page that changes after it, so samples are drawn from eight stretches of 15,000 positions.
[The checker's file](from-scratch-checker.md) has how they came to take seconds.
