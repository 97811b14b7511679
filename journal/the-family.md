# A family of networks that nobody has tuned to

## The problem

Every figure came from `larkspur` and its cousins, which were written beside the engine. Five of seven other networks missed
100 ms. So the yardstick had to be written from the contract and from how networks are built, with no look at the engine. It had
to draw each dimension on its own, at 45 million rules, and still know its answers.

The [fixed shapes' labels](workload-labels.md) rest on things that an arbitrary graph lacks: three pinned planes, and stub switches
on which broad faults can stand without touching anything else.

## How to know the answers

| option | why not, or why |
|---|---|
| Decide every change from scratch | A narrow verdict takes the checker up to 0.7 s at full size, and a wave has 280,000 |
| Work findings out in the generator | That is a third verifier, and it would need the cluster's order before the run |
| Keep every label exact, as the fixed shapes do | Faults could then lie only at a path's last hop, and broad faults only on stubs. That is what made those shapes kind |
| Labels that may leave kinds open, and are void while a broad fault stands | Chosen. The void stretches come from the cluster's own positions, so nothing assumes an order |

Only the last was built. At full size, seeds 1 to 11 leave 5.9% to 13.5% of the labels open, most of them within a broad fault's
20 to 100 ms. Incidents use the same mechanism, so they needed no labels of their own.

## Routes that can't loop, on any graph

One rule replaces the tiers. A packet has a rank at each switch: whether the switch carries its prefix, and then the distance to
where its route leads. Every ordinary rule lowers the rank. A longer prefix either has a rule on every switch that its rules lead
to, or hands over at a switch that ranks no higher than any of its own. Both are free of loops and of U-turns, whichever next hops
the shorter routes keep. Following, leaving and opposing a route, partial floods, aggregates, full tables, anycast and forwarding
by source are all cases of that.

A table of all distances takes 36 MB and about a second. The mix of long and widespread prefixes is fitted to the budget of rules by
trying 200 of each sort. Seeds 1 to 11 came to between 44.9 and 46.2 million rules, made in 2 to 7 s on 8 threads of a busy machine.
Seed 33 came to 60 million, because tenants' blocks were counted as if they lay under aggregates. A draw that would need more blocks than
the address plan holds falls short: seed 35 has 41 million.

## ACLs that differ on transit switches

Lists that really differ on parallel paths make nearly every change of ECMP set unsafe, far past the family's 20%. Operators don't
run such networks. What they do run is defence in depth: transit lists that deny early what the far edge would deny anyway. So
every switch with hosts has a short egress list, and transit entries deny only parts of what it does. The lists still differ in
meaning on each switch, and a verifier must see to the end of the path to know that they agree. Lists that truly disagree come only
as faults: on one address, for a broad fault's moment, or in `--incident bad-acl`.

## Labels that were wrong

The first 12 draws passed against the from-scratch checker. Wider runs found three mistakes. After them, 160 draws and 120 of the
operators' shapes passed at the least size, in shuffled orders.

| seed | mistake | now |
|---|---|---|
| 105 | A tunnel took every packet for its address, and so carried those that the egress list denies past it. A transit deny then made an inconsistency | The tunnel takes one open port |
| 71 | Bringing up a member of a bundle was called safe. It is a new step of any loop over that bundle | `loop` is open |
| 95 | With two of four edge ports down and no U-turns, a packet from `h1` had only the denied `h2` left. Bringing them up made an inconsistency | Three edge ports always stay up |

## The from-scratch checker has limits too

At 134 switches it passed 2 GiB on draws with many filters that forward, since it gives each such filter a variable. A run that was
ended there had no second opinion at all. It now walks witnesses and tries single packets first, and is left behind at a limit.
One packet proves little about a `safe` verdict, so those are counted apart.

## What the first draws showed

The engine of 8139b30 on one core, at scale 0.01 (600 switches), seeds 1 to 8, on a busy machine:

| seed | what stands out | cores that the wave would need |
|---|---|---|
| 6 | campus, no ACLs, mostly routes | 0.1 |
| 5 | different unbound ACLs with a default deny | 25 |
| 8 | no ACLs in the base, changes mostly filters | 36 |
| 3 | respelled ACLs, 20% unsafe | 162 |
| 1 | no U-turns, changes mostly filters | 315 |
| 2, 4, 7 | a third of the rules are filters | next to nothing judged in 40 s |

## What it doesn't cover

- Links have no weights, so paths differ only by hop count and by the cut of ECMP.
- A switch that dies in an incident keeps reporting, and no routes are recomputed around it. Its prefixes are withdrawn.
- `unknown` for an unmodelled rule is only tested against the changed routes' prefixes. A result where it should have been
  `unknown` passes.
