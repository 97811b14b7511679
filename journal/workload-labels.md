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

## Reference

The details that the manual leaves out, as of 413c3f24.

### Shapes

| shape | switches | rules | what it is |
|---|---|---|---|
| `larkspur` | 6,000 | 48 million | 100 pods of 48 racks and 8 aggregation switches, 8 planes of 48 spines, 16 borders |
| `mesh` | 6,006 | 48 million | a torus with random diagonals, routed along all shortest paths, which are dozens of hops long |
| `peer` | 6,016 | 32 million | 112 pods of 48 racks and 4 aggregation switches, 4 planes of 48 spines; a /24 for each rack on every switch, and nothing else |
| `wan` | 50 | 54 million | 900,000 IPv4 and 200,000 IPv6 prefixes of mixed lengths, some nested, on every router |
| `no-aggregates` | 6,000 | | `larkspur` with no pod aggregates, so every host lies in a rack's prefix |
| `ipv6-only` | 6,000 | | `larkspur` in IPv6 alone |
| `many-vrfs` | 6,000 | | `larkspur` with its racks spread over 1,000 VRFs, each with a default on every switch |
| `five-regions` | 30,000 | 241 million | five of `larkspur`, whose borders are linked and route to each other by aggregates |
| `overlay` | 6,000 | | `larkspur` with 16 tenant VRFs, whose 1 million host routes ride [VXLAN tunnels](../docs/tunnels.md) between racks; a quarter of the wave's ordinary changes and faults are the tenants' |
| `family` | 6,000 | 45 million | [whatever the seed draws](../docs/workloads.md#the-family) |
| `campus`, `isp`, `gpu-rails`, `dragonfly`, `anycast`, `firewalled` | 6,000 | 45 million | [as particular operators build them](../docs/workloads.md#operators-shapes) |
| `backhaul`, `cdn`, `acl-tiers` | 6,000 | 45 to 48 million | [with the changes of a control plane](../docs/workloads.md#shapes-with-a-control-plane) |

`larkspur` and `mesh` have:

- Four VRFs in both families, with about half of the rules in IPv6. The default VRF's IPv4 is the
  **main space**.
- A default route in each of those on every switch, and every rack's prefix on every switch. In
  `larkspur`, pod aggregates with null routes. ECMP is up to 64 wide, and half of the switches reach
  their uplinks through a group.
- 2 million host routes in the main space and 400,000 elsewhere. 1.3 million lie outside every rack's
  prefix, so they follow the default until they meet a rule of their own. Hosts move between racks,
  and each has rules on random other switches that steer it and then fall back to a shorter route.
- ACLs of 250 to 1,000 entries on a tenth of the switches, no two alike, and four entries on
  every switch with edge ports. They match on every field, in both stages, and with masks that have gaps.
- Standing faults of each kind, and switches that are drained, empty or down.

### The wave

Changes arrive as a Poisson process, 20,000 a second unless `--rate` says otherwise. Switches and
prefixes are drawn by a Zipf law with exponent 1, so the busiest switch has 11% of the changes.

| share | changes | result |
|---|---|---|
| 73% | a new route inside a prefix, of random length, over a random choice of the working next hops; later its deletion | safe |
| 19% | a prefix loses a next hop, or is withdrawn in favour of a shorter route; later it is put back | safe |
| 7% | a new filter (deny, permit or redirect), or a new group with a route; later its deletion | safe |
| 0.24% | a loop, black hole or inconsistency on one address; later its repair | half are unsafe |
| 0.12% | an address is handed to a neighbour and back, in six steps that `after` orders. Half of the handovers let go too early, and loop for 20 ms | one in twelve is unsafe |
| 0.1% | **broad**: a default route, an uplink group, a port, or a wide filter | about a quarter are unsafe |

The base already holds 100,000 of the wave's keys, so deletions match insertions from the first
second. `--broad` and `--faults` set the shares, and with `--faults 0` nothing is unsafe.
`--after` ties a share of the changes to one of the thousand before them, on any shape.

The unsafe broad changes delete a default, add a looping or unplugged port to one, take all uplinks
down, or deny a port number on one path of several. Two break a single flow. Two wide denies land
while a broad black hole stands: one is safe, and the other cuts traffic off. Lifting a wide deny,
or mending a default, is unsafe too, because it lets traffic into the faults that stand.

On `peer`, switches and prefixes are drawn uniformly. A narrow change drops or restores one uplink of
one /24 on one switch, and a broad one adds or removes a default route, or a /0 filter that
overrides every route.

### Storms

`--storm` adds a burst on top of the wave. All its changes are safe. `peer` has neither of the
roll-outs, and `wan` has no `wide-acl`.

| storm | changes |
|---|---|
| `drain` | 380,000 at once, which take a fabric switch out of its neighbours' routes |
| `default-route` | a new default on every switch, over 10 s |
| `wide-acl` | a deny for half of the main space on every switch, over 10 s. The edge denies those packets anyway |
| `hot-prefix` | the busiest prefix on every switch, in 10 ms |

### Timed waves

With `--timed`, each change has a `time_us` by a clock that is off by up to `--clock-error-us`, and
its report takes up to 30 ms. Twenty times a second a random switch stalls for 0.2 to 5 s, and one is
silent for 10 s. A stall begins with an empty change, which holds back that switch's progress reports.

Handovers then have no `after`, and two of their steps are reported in reverse. In arrival order, a
careful handover shows a loop that never was, and a hasty one hides a loop that was real. The labels
are those of the true order.

### Why the labels hold in any order

A cluster may place different switches' changes in any order, so no label may depend on it.

- **Choices among next hops don't matter.** Each rule keeps a pinned part of its next hops. In
  `larkspur` that is a path through each of three planes. The first has the narrow faults and the
  strictest lists, the second has neither, and the third has the broad faults. So whatever else is
  dropped or restored, each entry reaches the same ends.
- **Narrow faults lie on spare addresses**, the top eighth of each prefix, which no passing deny
  matches. An address's faults are all made on one switch, and so come in that switch's order.
- **Faults that could meet only add paths.** Broad faults are in the main space, and narrow ones
  there keep a path that delivers. Faults that cut an address off are in the other spaces.
- **Each sort of deny has port numbers of its own**, so none hides or uncovers another.
- **Letting traffic back in always finds every kind**, because faults of each kind stand for good.

`crates/workload/tests/labels/` has the from-scratch checker decide every change of small, dense
waves in shuffled orders. `HOPCHECK_SEEDS=20` tries more and longer ones.

These rules also limit the fixed shapes. No unsafe change comes from two switches' changes meeting by
chance, and ACLs on parallel paths differ only in ways that keep to the first rule. The
random networks of the engine's own tests cover the rest.

### Labels that leave kinds open

A draw keeps the same rules where it can. Ordinary changes keep a pinned next hop, and narrow faults lie on spare addresses and on
pinned paths. ACLs may say anything where packets come in or leave. On the way between, they deny only what a short list on every
edge port would. Where construction can't tell, a label has `open`: kinds that the verdict may have or lack. Its `result` is null
if no kind is sure.

| change | open kinds |
|---|---|
| Other next hops for a default, a group or a prefix that has faults | all, if faults lie midway or filters forward by source. Otherwise `loop`, if ACLs lie on the way |
| Lifting a wide deny | all, unless it spared the faulty addresses |
| Bringing up a member of a bundle | `loop` |
| Any change placed while a broad fault or an incident stands | all |
| With a NAT or a leak that stays: a route for its packets, and any change that isn't a route | all |

That is 3% to 14% of a draw's wave, and over half of one with an incident. `bench` works out which from the cluster's own order, and
`labels.jsonl` goes by the file's. Half of the verdicts that are decided again from scratch are drawn from these.

Many filters that forward can be too much for the from-scratch checker. So it first walks each drawn verdict's witnesses and, where the
label is open, tries one packet that the change names. Then it decides over all headers, narrow changes first, until `--recheck-limit-s`
or `--recheck-limit-gib`. The output counts those that were `probed` apart, and says if it was cut short.

In a timed wave, a fault with an open label can't count as missed. Its alarms are still tested for phantoms, up to 10,000 witnesses in
a wave.
