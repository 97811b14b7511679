# Ordinary networks

The engine kept 100 ms on the fabrics that it was tuned to, and failed on a calm day on plain data centres whose racks have ACL templates.
The generators were written by models that hadn't read the engine. Figures are `replay`'s CPU time on a busy machine, for 600 switches and 20,000 changes a second, in single runs.

## Racks shared zones by luck, or had none

Two faults gave marks where there was no fault:

- A shard lacks the entries that name other shards' prefixes, so racks looked alike and shared a zone. A roll-out then marked rack after rack.
- A list of permits with one final deny counted as short. If it named its own rack it had no twin, so it got no zone, and its final deny was a mark on every header.

An ACL on all the links of a switch that relays nothing lies between no two paths. It now gets a zone of its own, whatever it looks like. Any sorting into zones is sound, so this needs no new argument.

Two exits' differences are kept for a whole VRF, and were then cut to each prefix, though a permit above them might settle that prefix. They are now compared again inside it.

| | marks at the load | cores | after: marks | cores |
|---|---|---|---|---|
| An eBGP region, 1 shard | 16 | 1.4 | 16 | 0.8 |
| The same, 4 shards | 28,076 | 72 | 28 | 1.0 |
| The same, 15 shards | | | 72 | 1.3 |
| Leaf-spine sites, 1 shard | 6,946 | 52 | 140 | 0.18 |

The marks that are left are the null routes. `larkspur`, `mesh`, `acl-tiers` and `firewalled` load with the same marks as before, at a tenth of their size.

## A rack's null route

A rack often null-routes its subnet, around its host routes. A null route was no exit, so the rack's zone went into the colour of every switch upstream, and out again for each host.
With a zone for each rack that took 5.7 million placeholders, and 7 s for the proof in place of 0.4. The first version of the change above had this fault.

Such a null route now has an exit's colour. Its ACL is then in no colour and no exit's, so its mark says that it may deny, as a denying route's does. That mark is quiet unless the class is delivered somewhere.
An earlier try kept racks whose null route lay behind a fork out of zones of their own. One stretched subnet then brought back the 50 cores.

## A link between two racks

The generator's sites were cleared, so we varied them: ACLs on the way out, subnets that are null routes, gateways on every leaf, templates for any destination, and a link between each pair of leaves.
Such a link has no ACL, so the rack's ACL wasn't on all its links, and the 65 cores were back.

A rack's ACL may now leave out links to other racks. Its zone then goes into the colours upstream, as any other does.
We first let its exits keep their colour, and marked the rack where a rule led to it by such a link. That gave 0.22 cores, and **missed a finding**: the sweep's floor took a path that had passed the ACL by, before the step, to have met it.
Variations of its own kept cases found that (`rack-passed-by-before-the-step`), and it is taken out. It could come back if the floor never stopped at such a rack. A final deny on any switch with edge ports now also gets a zone, so a rack that relays one prefix by mistake doesn't mark every header.

| condition | the case that fails without it |
|---|---|
| A null route of an exit's colour may deny | `null-route-behind-a-racks-acl` |
| An audit asks about the ACL before a null route whose class only a filter delivers | None found. That filter's own marks seem to cover it |

**Not done:** an address that every leaf delivers for itself, and that no route leads to, still has a mark on each leaf whose ACL differs. Only steps that touch it pay: 2 ms for a change of uplinks at 600 switches.

## A deny that is split across the fence

A compiler may split one deny into several, of which some lie inside the fence. The proof has to take that up, so it counted as an edit, and was searched. If each line matches what it did, no packet fares otherwise, so it now has no suspects.

## Filters at the load

A log node sent every filter to every replica, which dropped those of other shards. Where 98% of the rules are permits between pods, that was most of the load. It now leaves them out.
Each replica's stream still reads all of them from disk, and each edit of a filter still goes to every shard.

## The last shard held every filter

`sdn_flows` and `direct_connect` cost seven and three times as much in 8 shards as whole, and one shard of `acl-tiers` took 9 s to prove where others took 1.4.
It was always the last. Its range runs on through the VRFs that don't exist yet, where every filter that names no VRF can match. So it kept all of them, without their routes, and marked their dead ends.

It now keeps only the filters for its addresses in the VRFs that it was built with. A step that adds a VRF has it mirror that VRF first, by the fetch that rewrites use. The tables refuse such a step otherwise, so a path that forgot would panic, and not answer wrongly.
We also thought of keeping those filters out of the proof alone. That needs no fetch, but leaves the load and the memory.

| | before | after |
|---|---|---|
| `sdn_flows`, 8 shards | 2.6 cores, longest step 376 ms | 1.0 cores, 12 ms |
| `direct_connect`, 8 shards | 2.9 cores | 1.5 cores |
| 500 nodes with 3.6 million permits, 15 shards | 1.7 cores, 1.5 GB | 1.2 cores, 0.9 GB |

The price is that the first VRF which is added to such a network waits for that fetch.

## At a larger size, and what is left

On fresh seeds, in 15 shards, with every verdict as its label says. None of this has been timed on a cluster.

| | switches | cores | longest step | a template's edit, at the median |
|---|---|---|---|---|
| The eBGP region | 3,000 | 1.05 | 8 ms | 112 µs |
| Leaf-spine sites, with 7.5 million rules | 5,902 | 0.23 | 1 ms | 54 µs |

- **The backbone's fibre cut** is no cheaper. At 600 routers with 10,000 rules each, a core router's step takes up to 95 ms in 4 shards, and 7 ms of one shard's order. The profile is flat: marks are set, summed up and sifted for each class that a group moves. It needs work by action.
- **`acl-tiers`** takes 2.3 cores in 3 of its 15 shards, and its longest steps half a second. There the sweep leaves 65 classes to the search before it gives up and the suspect is searched whole. The rule for split denies showed no clear gain on those shards (2.7 cores before).
- **Nodes as routers** still pay for each edit in every shard.

## A bug that this work made

Giving a final deny at the edge a zone made two ACLs with the same entries differ in whether they were short. When short ones were dropped, the dropped one could remain the other's model, and its edits then left no mark.
The proof's recheck found it in another engineer's random comparison, after 700,000 of our own steps had agreed. That engineer is a model too. No wrong verdict was seen, but one was possible. The case is `model-outside-its-zone`.
