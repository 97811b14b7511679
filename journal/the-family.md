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

## Reference

The details that the manual leaves out, as of 413c3f24.

### What a seed draws

The seed draws each of these independently, and draws the same at any scale. Only the number of VRFs and of standing faults is cut down
to fit a small one.

| | drawn from |
|---|---|
| cabling | three-tier Clos, dragonfly, random regular, scale-free, torus in two or three dimensions, rings of rings, campus. Diameters run from 3 to about 100. Up to 10% of links are missing, and up to 30% are bundles of two to four. U-turns or none. One to four borders |
| routes | shortest paths, with ECMP cut to 1 to 64. Each site's prefixes are on all switches, or on the nearest 30% or 3% and on the way there. Packed, aggregated over null routes, or scattered. IPv4, IPv6 or both. 1 to 1,000 VRFs with overlapping addresses. Groups on no switch, half or all. One draw in five has full tables around the borders |
| longer prefixes | 1.3 to 2.4 million hosts or subnets, up to 70% of them under the default alone. They follow the covering route, leave it or run against it: for a few hops, all the way, or on 1% to 100% of the switches |
| ACLs | none, the same everywhere, the same in meaning, or different on each switch. On edges, transit or both; bound to ports or not; default permit or deny. 0.3% to 33% of all rules, of which up to half forward by destination and up to 40% by source alone |
| state | 0 to 3,000 standing faults, at the last hop or anywhere. Up to 1% of the switches dead, and as many drained. Up to 24 rewrites (NAT, leak, tunnel, DSCP mark) and 6 unmodelled rules |
| changes | mostly routes, filters or groups. One operation, up to 8, or one change in a thousand with up to 4,000 entries. 0%, 5% or 70% with `after`, beside those that need it. 0.1% to 20% unsafe, with `expect` or without |

A draw's wave has the usual rate, Zipf laws and share of broad changes. Addresses are also rerouted and move, one switch at a time,
in steps that `after` or install times order. About once a second a broad fault strikes a switch on a real path for 20 to 100 ms: a
default is deleted or turned round, a trunk or all links go down, one path denies a port, or a single flow is lost.

`--respell` splits, merges, reorders and shadows the entries of each ACL, otherwise on each switch. Every packet is forwarded as before,
and the wave is the same.

### Operators' shapes

These are built like a draw, and the seed draws what the row leaves unsaid. Each has something that no draw has.

| shape | what is special |
|---|---|
| `campus` | Each of an access switch's 48 ports has the ACL of its user's role, and takes one source address. Host routes follow roaming clients |
| `isp` | 80 points of presence in two planes, with full tables in the core. Some prefixes leave at the nearest of several of 16 peering cities. 300 VRFs |
| `gpu-rails` | Servers route, each with a link to each of 8 rails, and carry no traffic of others. Filters pin flows to paths |
| `dragonfly` | Every longer prefix takes a non-minimal path. No U-turns, and groups change in bulk |
| `anycast` | Half of the routes are for service addresses, each announced by 2 to 12 racks |
| `firewalled` | A filter sends all that a rack's hosts send round a cable, at whose end is a default-deny ACL |

### Shapes with a control plane

These follow published designs, and their wave is what those networks' protocols and automation do. Changes that bear on each other are
tied by `after`. Many are unsafe whatever `--faults` says. They have no storms, incidents, intents or dry runs.

| shape | network | wave | unsafe |
|---|---|---|---|
| `backhaul` | Access rings on aggregation rings on a backbone of 50 metros, in one link-state area with weighted shortest paths. Every router has every other's prefixes, and 40 anycast ones | Links fail or are drained, and return. Routers reconverge prefix by prefix, in order (RFC 6976) or with micro-loops (RFC 8541). Subscribers' routes come and go | 16% |
| `cdn` | 150 points of presence on a weighted backbone, with 6,700 anycast services (RFC 4786). Each of 48 peering ports a router and 32 server ports a rack has its own filters, some of which forward | Racks and sites announce and withdraw services, some with no drain. Flow rules come and go on single ports, and service policies are rolled out | 4% |
| `acl-tiers` | Four Clos data centres (RFC 7938) under a regional tier. Each of five tiers has an ACL of 200 to 3,000 entries, rendered from a template as Capirca does | Terms are rolled out switch by switch, moved up a tier, and retired. ACLs are recompiled, and next hops change | 2% |

`backhaul` and `cdn` label a route by following it from the changed switch. Where it cuts that switch off, a kind that could show only
further upstream is [left open](workload-labels.md#labels-that-leave-kinds-open). So is `inconsistent` for the first change of a term that overlaps others.

### Incidents

`--incident` works on any other shape, in `gen`, `bench` and `bench --job engine`, and goes with `--timed`, `--if-safe` and `--kill`. The wave runs
alone for 3 s, the incident breaks for 4 s and is mended for 4 s, and the wave runs on for 3 s. `--seconds` stretches all four.

| incident | what happens |
|---|---|
| `rack`, `pod` | Its neighbours' ports go down, and every switch withdraws its prefixes, nearest first. Then all comes back |
| `spine`, `plane` | Its neighbours' ports go down, and come up again |
| `reboots` | One switch in 500 loses its links and is cleared. Its links come up before it has learnt its tables again |
| `bad-acl`, `bad-default` | A deny of TCP 443, or a default to a random neighbour, reaches half of the aggregation switches and is rolled back |
| `bad-deploy` | 200 routes a second discard, deny or misroute a sixteenth of a prefix, and are rolled back |
| `cables` | Four spare links and four empty racks are added, one each second |
| `nat`, `leak`, `unmodelled` | One static NAT address or one leaked default on a border, or one unmodelled rule for TCP 179 on a rack. It stays |

Racks, pods and planes are told from the cabling. Without tiers, a pod is a neighbourhood of 0.5% to 2% of the switches, and a plane
is the best connected 1%. A switch that has died still sends its share of the wave.

`bench` gives the incident's own changes a row, and leaves them out of `all`.
