# Clearing a broad change without a pass over its families

Figures are thread CPU time from `experiments/broad-steps`, on full-size `larkspur` in 15 shards, with the machine at load 40 to
120. They are single runs, and the same build moved by up to a factor of two with the load.

## The problem

[Sketches](broad-changes.md) cost tens of microseconds for each family, and a shard has hundreds. The 299 broad steps of a 15 s
wave took 36.6 s over all shards. The profile was flat, and the roll-outs needed a tenfold gain.

## Options

Only the last was built.

| option | against |
|---|---|
| Keep each family's sketch outcomes between steps | They are diagram ids, which are dropped when a cache fills, and the children's open routes must still be read |
| One sketch for a pod, over the union and the intersection of all its routes' ports | Loses that eight switches send a host to the same rack. No use on a mesh, where each prefix has its own graph |
| An index of the classes with a cycle or a loss | Says nothing of `inconsistent`, and one broken default puts a million classes in it |
| A proof that is kept true: fault flags spread upstream as they change | A fault on one spine rewrites 6,000 marks in each of 400 families, and so does its repair |
| **A proof that never changes, and a list of what departs from it** | Two bytes a switch for each widely routed prefix, and longer indexing |

The point of the last is that a route is tried against ranks and colours, and not against other routes. So it needs no second
look when a shorter prefix changes. The three claims (ranks fall, nothing is lost, colours agree) fail separately. That matters
for unsafe changes, where one witness is cheap and the cost was in proving that the other two kinds are absent.

Colours need no diagrams. They are lists of ids, and only equality is asked.

## Results

Milliseconds. The worst shard's figure is the median over the steps of that sort.

| sort of step | summed, before | after | worst shard, before | after |
|---|---|---|---|---|
| Safe default route | 47.6 | 2.3 | 7.8 | 0.29 |
| Group | 174 | 10.1 | 48.7 | 1.7 |
| A parallel port comes up | 296 | 19.3 | 57.8 | 4.2 |
| A wide deny goes, safe | 146 | 1.2 | 32.3 | 0.22 |
| The same, with all three kinds new | 461 | 48.3 | 68.3 | 16.6 |
| A wide `in` deny on one of eight parallel switches | 500 | 25.6 | 159 | 4.8 |
| A default route that makes a black hole | 644 | 40.7 | 93.1 | 20.1 |
| All uplinks of a rack go down | 703 | 64.8 | 98.4 | 11.8 |
| All 299 | 36,579 | 2,744 | longest 178 | longest 34 |

In four shards, a step of the default-route roll-out took 0.02 to 0.10 ms on average, and one of the wide deny's 0.08 to 0.17.

## What was in the way, in order

Totals are for the broad steps of four shards.

| cause | change | total |
|---|---|---|
| First version. A host's steering route that happened to lead to its other routes counted as an own path, and then disagreed with them | | 6,394 ms |
| | Own paths start only from routes that don't fit | 5,003 ms |
| Below a stray deny, each rack has paths of two colours, so every host route there was a misfit | Such a rack has one defect for all routes | 3,230 ms |
| A stray deny still sent its whole family to the sketches. So did a deny on all of a rack's uplinks. And the exact core ran on a /0 that had no address in the shard | Defects name their matches. Up to 16 odd denies are left out of the colours. A switch that nothing enters may change its tolls | 918 ms |

After the table above was measured, the order of suspects changed. Unsafe default routes took 20 to 34 ms in some shards, and I
first blamed a second fault. In fact a faulty host was tried before any healthy one, and what was new in it showed only from the
whole network. With healthy hosts first, the longest of those steps in four such shards is 7.4 ms.

Three shapes that the wave lacks would have lost most of the gain.

- **Lists bound to ports.** A list on the uplinks alone made each such switch a defect. Those switches now have a colour for each
  door, and with `bound` a safe default route costs 0.07 to 0.29 ms in a shard.
- **Aggregates in a large network.** With five regions they are on under a sixteenth of the switches. 530 of them in one shard
  made a group cost 39 ms. With charts of their own it is 4.6.
- **A switch's own address** is delivered past no fence, and made a misfit in every chart.

Drawing all the charts that were due at once, a thirty-second of them each step, held one shard for 3 s after 300 s of the wave.
Steps now earn the right to draw.

## Wrong answers

The first version passed 11,500 random networks and was wrong in about one of 5,000.

- A leaf that a family's sketch had cleared of some kinds was skipped when its prefix was judged for all of them.
- In a null-routed prefix, denies inside the fence were taken to be moot. They aren't, once anything else delivers it.

Reading found three more before any run did: a stale judgement of `out` filters when a parallel port came up, a toll left out
at a switch with no route, and a door that lost its list. The arguments turn on how two or three exceptions combine, and the
usual random networks have too many. `hopcheck-compare --tiers` starts from a fabric that works.

## What bounds it

- **Witnesses.** One header through the exact core costs 1 to 2 ms for each kind, mostly in cutting long lists down to it. Every
  shard that has the fault finds its own.
- **A finding that names no entry** needs the whole network. Removing a wide deny takes 18 to 22 ms in one shard for that.
- **Two faults at once.** Mending one of them while the other stands nearby sketches a dozen families: 6 to 14 ms.
- **A pass over the charts** for a group or a port, at 1 to 3 µs each. That is 4.6 ms in a shard with 2,000.
- **Indexing** a shard takes 2 to 4 s, and 5 to 17 s on five regions at scale 0.2. Tolls are the largest part.
- **Memory.** In a network of five regions a chart is larger than its head's routes. Most of its marks equal those of other charts,
  so sharing pages of them is the thing to try.

## A step of 17 seconds

Short waves looked fine, and the first of 120 s on the final code had a broad change that waited 18 s. Judging that wave
(`larkspur`, seed 25141) in each of 15 shards found it: step 2,352,999, a wide `in` deny on one aggregation switch, took 16.6 s in
the shard with that switch's pod. The same sort of step took 230 to 570 ms ten other times.

That pod's hosts have no rack prefix. They hang under the null-routed aggregate, each with its own paths and one route far away.
The deny takes "delivered" from a state on those paths, so where a loop or a loss stands nearby, the chart can't rule out
`cuts off`, and the family is sketched. Usually about 250 hosts fit no group, and each costs a sketch from every entry, 1 to 2 ms.
In that step 19,195 fitted none. Why was not found. The guess is that a standing loop made every far route matter.

[The next entry](standing-faults.md) has the remedy.
