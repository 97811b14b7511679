# Putting the new engine into service

**The problem.** 0.6.0 answered in 6 ms on the fabric that it was tuned to, and left a quarter or more of the wave unanswered on five of ten other networks.
[The trials](trials-before-the-join.md) had a successor that was fast on one thread, with four known wrong answers, and no pool on a cluster.

## The join

The trials were patches on 963d1b16, and main had moved by 31,000 lines. They met in 13 files. Premises on lowered filters, management ports and the pieces of imported rules
were written again on the new tables, and the rule for blind switches needed only other accessors. Of the whole suite, three tests failed:

| test | cause | mend |
|---|---|---|
| A plan's rounds beside a null route | The proof calls no change idle whose headers meet a loss, so one round became three | A plan walks up to 16 classes to find out. Rewinds still go by the proof alone, so they replay more |
| One pinned seed of the alerts | The core picks other witnesses | Gone with [the new rule for alerts](alerts-follow-destinations.md) |
| Damage that nothing reads | Not the engine: at a load of 170, a snapshot's write met the damage first | |

**A slip.** The engine went to main a minute after the soak's keeper had reported two false `safe`s, which I hadn't read yet. One came from the work on outages below. Both were mended 15 minutes later (27c28bfd).

## Speed, one change at a time

`cargo run --release -p hopcheck-compare --example replay -- SHAPE 11 --shards 1 --seconds 4` gives cores in CPU time, at full size. Figures are single runs on a machine at a load of 50 to 100,
on the seed that prompted each change, so they flatter it. Changes that touch different networks were measured in one build, and the profile says which one each gain belongs to.

| the cost | the change | before | after |
|---|---|---|---|
| Every step went through the marks of dead switches, only to find each out of reach | Marks on a part of the network that no live link joins to the rest have an index of their own | `isp` 1.47, with 56% in the index; `gpu-rails` 2.68 | 0.87, with 12%; 1.90 |
| A standing loop beside one NAT rule flooded the network for each cube | Show that a cycle's step is old from the cycle's own nodes, and flood only if that fails | `anycast` 3.3, and 1.3 s for a port that comes up | 1.7, and 0.16 s |
| Finding a step's riders listed its neighbours' full tables | Those routes count towards the limit | `anycast` 16 for the first 11% of the wave, a third of it there | Gone from the profile |
| To learn that a class is wanted, the sweep read every door of every exit | Longest prefixes' exits first, and stop at the first | `cdn` 5.8, with narrow steps of 180 ms | 4.5, and 35 ms |
| The sweep is slower than the search for one class behind thousands of steering filters | A step with few suspects gets a brief search first | `cdn` 7.2 | 5.8 |
| A group's edit looked at all of its switch's actions, to say whether it is idle | Only at the edited ones | `dragonfly` 101 µs a group | 45 µs |
| A loop that no entry gains went through all that lies upstream first | Try the other rows after 256 nodes | `dragonfly` 230 to 370 ms for one host route | Not measured |
| A search that ran out was followed by a walk of a whole shard, class by class | Walk only up to 250,000 classes times switches | 27 to 95 s, and then `too_complex`, with a thirtieth of the usual budget | No walk |
| A class whose addresses all have longer prefixes had a finding that no header has, so every ACL's cube was tried. A shard's /0 can be such a class | Search only the prefixes inside it | `larkspur` 13 `+spine`: two narrow steps of 3 and 4 s | Under 70 ms |
| One block with over 32 steering filters ended the sweep of 2 million classes | Leave that block's classes to the search, and go on | A default route there: 2.5 s, and out of budget | 0.18 s. With both, 1.6 cores for 3.6 |
| A shard has only its part of a rack's ACL, which then counted as short and got no zone. Each of its denies for all destinations was a mark, so every step was a suspect | An ACL with over two such denies isn't short | `larkspur` at 0.02 in five shards: 1.6 cores on two seeds. On a cluster, 14 broad steps took 11.8 s of CPU | 0.7; 0.5 s. A third seed went from 1.3 to 1.2, and other shapes didn't move beyond the noise |

## A dead plane

Each of its 4,800 port changes meets up to 700,000 marks, one for each route that the dead switches can no longer use. Each mark was a suspect, at 4 µs.

| tried | result |
|---|---|
| Search a sample of the marks first. One black hole's witness, from any shard, spares all plain losses | A rack's change still took 229 ms: one ACL that denies unevenly on a /0 overlapped them all |
| A step that only takes paths away can't be inconsistent, so it minds only the marks of loops after that | No rack's change was among the slowest. 111 of 128 sampled changes took under 100 ms |

**What bounds it now** is a broad step that has no finding. A border's port takes 3 to 5 s, and so can any broad change of the wave. The incident needs about 290 cores.

The lead is to argue by switches and not by marks. Take the switches that have many losses, and those with no way but to them. Any other switch has a path past them for every header,
but for the prefixes of its actions that lead only there. `core/src/apart.rs` does that for one cube. The sifter would need the crowded switches' marks in an index of their own, so as not to list them.

## The other incidents

Sampled on `larkspur` 11, in four shards that shared no witnesses, before the changes above. Nothing here addresses them.

| incident | cores | what takes the time |
|---|---|---|
| `rack` | 0.85 | Nothing over 0.25 s |
| `spine` | 2.4 | A border's port, with no finding: 3.7 s. Ports that come up: 0.2 s each |
| `pod` | 75 | A spine withdraws 55 routes, and the search of a few classes runs out. Ports that come up sweep 470,000 classes |
| `bad-acl` | 65 | The second switch of a pod to get it has no new finding, which takes a sweep of every class, going upstream in four blocks of five |
| `bad-default` | 67 | Classes on a cycle are left to the search |

## Wrong guesses

- **That a merged mark for each dead switch would do.** The sifter had one already, for a switch that loses a quarter of its rules. The marks still had to be listed to be merged.
- **That a hasty first search was the place to limit the walk upstream.** The slow loops on `dragonfly` weren't fresh, so they never got one.
- **That those two narrow steps were slow to show their headers unwanted.** I split the search by rows, and the counts didn't move by one. The class had no address at all.
- **That a long sweep should put up with more classes that it can't clear.** One more for each 256 took a spine's port from 0.19 to 0.35 s.
- **Four guesses at the shards' marks:** that ACLs spelled otherwise differ outside the shard, that unlike pods were joined, that short ACLs weren't tried, and that the limit on differences was too low.
  Three were built, and none gained. Printing the marked switches' names showed the cause at once.
- **That a small budget makes a fair profile.** It made naming suspects give up, so that all headers were suspect, and a whole round of runs measured only that.

## Reference

The details that the manual leaves out, as of 413c3f24.

### The tables

Each prefix that any switch routes is a **layer**, in one tree. A layer stores only its own routes, at 12 bytes each, and other switches fall
back on the layers around it. Its **class** is its addresses, less those of the layers inside it. A switch keeps each ECMP set once, with a
list of the rules that use it. Filters are kept by stage, ports and effect, each with 16 bytes of hash that rule out most matches in a scan.

A **cube** is a set of headers that one match could name. An **ingress** is the ports of one switch that the same `in` filters bind.

### The proof

| part | shows | and else marks |
|---|---|---|
| Heights | Each next hop is lower, so no path loops. A longer prefix inherits heights, and may only lower them, so each rule is checked once, alone | The rule |
| Ends | Each path ends in a delivery, and all of a class's exits deny the same | The rule that loses packets, or the headers on which two exits differ |
| Zones and colours | ACLs that mean the same form a zone, however they are written. A colour is the zones that a path passes, and all of a rule's next hops have the same | The rule, or the headers on which an ACL differs from its zone |
| The fence | What nearly every edge port denies is never delivered, so a deny inside it can't make paths differ | An exit that lets some of it through |
| Flows | A filter that forwards leads downhill too, or only to others of its own match, which come to an end | The filter, and any that overrides one on the way |

A step is applied, the proof is mended where the step touched it, and the touched headers are held against the marks. A rule that isn't
downhill first has what lies beyond it lowered. A layer is proved afresh once its marks have cost about as much as that does.
Every limit on the proof's work errs towards a mark, and no number of marks turns it off.

A rule that rewrites is a mark too, and [the headers that it turns into suspects](../docs/tunnels.md) become suspects themselves.

An outage brings a mark for each route that it breaks, so two rules keep most steps from reading those. A part of the network that no live link
joins to the rest matters only to a step that changes it. And a step with many suspects first has a few searched for a black hole: one witness spares all that can have nothing else.

### The sweep

A broad change beside a broad fault makes millions of classes suspect. The sweep walks 512 of them at once, as the bits of a mask, and
takes each ACL for a symbol without reading its entries. It stops at switches that lie too low to reach a fault, and skips the classes that have no route
at any switch that it read. It raises no alarm: the classes that it can't clear go to the search.

### The exact core

The core walks one packet that stands for a whole cube, on both sides of the step. Only the rules that cover all of the cube act on it.
If the packet has no new finding, the walk leaves **claims** about single switches, such as "it sends the packet to this port". Each
narrower filter or longer prefix that would break a claim gets a search of its own. The others are never looked at.

So the cost depends on which argument is used, and the core tries those with few claims first:

| argument | is used when |
|---|---|
| The changed switch isn't among those that lead to a fault | Few switches lead to the fault |
| It has a way past all faults, so it delivers what it did | The step changes no ACL and no exit. Only the faults' neighbours need claims |
| No entry that leads to the change reaches a fault | Few switches lead to the change |
| Each switch upstream had the end that the change gained | Otherwise |

One witness settles a kind, unless all that has been found is expected. Hops are kept from one cube to the next.

`Settings::tiny` lowers every threshold for the [random comparison](../docs/from-scratch.md), and `proof: None` leaves only the core.

### The walk

[Intents](../docs/intents.md), `diff` and the weighing of unmodelled rules build one class's graph with a set of headers on each arc, as a binary
decision diagram (BDD). The proof picks the classes:

- Intents look only at headers that meet a mark, on either side of the step, or an edited filter or end. For `reach` and `agree`, that must lie in the intent's range.
- `diff` walks the classes in which a sweep finds that some entry may deliver otherwise. Where a rule rewrites, or the step edits the network, it walks all that the step touches.
- Beside an unmodelled rule, only those classes are weighed that may lead to its switch, or that a changed state may end otherwise.
