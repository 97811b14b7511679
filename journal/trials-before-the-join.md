# The trials that made the new engine fit to serve

**The problem.** The engine's successor ([one-engine](one-engine.md)) loaded any network, but needed thousands of cores on operators' ACLs, and up to 14 on `larkspur`.
Three trials went at that, on 7e477fa2, and were then stacked on 963d1b16. This is their record. A fourth is in [snapshots](snapshots.md), and [the-join](the-join.md) goes on from here.
A patch's number is its place in its trial. What was kept is in the three commits after 9313f79c.

## Facts about ACLs and flows

### Method

`hopcheck scoreboard ROW --seconds 3 --judge-s 25 --limit-gib 7`, at full size, in CPU time. Tuning used seeds 1 and 2. Figures are single runs on a busy machine, and vary by a third.
Patch 1 times the tables, the proof and the core apart.

### Figures

Cores, on seeds 9101 and 9102, and in brackets 9103. A star is a wave that wasn't finished. No answer went against a label.

| network | before | after | load, s | longest step after, s | root cause |
|---|---|---|---|---|---|
| `acl-tiers` | 4,238\*, 5,181\* | **4.1, 3.7 (3.8)** | 28 to 30 | 0.3 | Planes that spell an ACL differently fell into different zones, so colours were given up. Each step of a roll-out walked 5,000 racks |
| `cdn` | 404\*, 284\* | **2.3, 2.6 (3.1)** | 10 to 14 | 0.09 | The core had a node for each port, and a cube for each steering filter. Each pinned address compared the anycast exits again |
| `sdn_flows` | over 7 GiB in the load | **1.4**, and again 1.8 | 31 to 40 | 0.2 | A mark for each pair of flows, and for each tunnel's detour |
| `tenant_acls` | 0.9 | 0.6 | 18 | 0.03 | Was fast enough |
| `direct_connect` | 1.8 | 2.2 | 10 | 0.08 | Likewise. Group rewrites cost 1.2 cores, and are untouched |
| `firewalled` | 25,145\*, 69,000\* | 9.2\*, 24\* (30\*) | 19 to 30 | over 22 | The firewall's cable counted as transit, which made up to 1.1 million marks |
| `campus` | 12\*, 11\* | 1.2, 8.2\* | 22 | 8 | Broad routes and ports beside faults |
| `anycast` | 8.6\*, 4.5 | 7.0\*, 4.9 | 11 to 19 | 1.3 | Broad ports, on the seed that was looked at |
| `backhaul` | 0.4, 3.6 | 0.3, 2.1 | 5 to 7 | 0.3 | Not mended: on seed 1, 12,000 uphill marks stood, and each lifted deny made 7,000 suspects |
| `isp`, `gpu-rails`, `dragonfly` | 0.9, 2.1, 3.7 | 0.9, 1.8, 3.2 | 15 to 45 | 3.2 | Not looked into |
| `larkspur` | 2.1, 12\* | 2.3, 11\* | 31 to 35 | 20 | On 9102 one step is `too_complex`, before and after |
| `mesh` | 0.6, 0.4 | 0.6, 0.4 | 32 | 0.07 | |

Rows with one figure for each network are of 9101. That seed showed a slowdown of `larkspur` and `mesh` by patch 18, so it isn't fresh for them. Its other rows, but for the second run of `sdn_flows`, predate that fix.

### The ideas

Each was turned off alone, on seed 1, and timed by the wall clock, for 12 s at most. With all on, `acl-tiers` needs 3.4 cores, `cdn` 2.2, `sdn_flows` 1.3 and `firewalled` 0.7. Factors below 3 may be noise.

| patch | idea | cores without it | why it is sound |
|---|---|---|---|
| 2 | Join the ACLs that sampled parallel paths pass | `acl-tiers` 2,700 | Any sorting into zones is |
| 3 | Compare an ACL before and after a step, by meaning | 25 | No packet fares otherwise |
| 4 | **Sure gates:** one fixpoint over switches' actions, for all prefixes, says which gates of a zone every entry passes | 3,300 | Unmarked lists are alike on all paths. An entry that had a path through a strictest gate, and one through laxest gates of all marked zones, has no end to gain |
| 5 | **Tails:** exits owe their pod's zones, so colours stop at the aggregate | 315, and a load of over 100 s | Equal colours mean equal zones if all exits owe the same. Otherwise they are marked |
| 12 | Mark an edit's match, not its crossings | 4.1 | A wider mark |
| 14 | Suspect only what an edit turns and an exit lets out | 8.0 | A new inconsistency needs both |
| 9 | A longer prefix may follow the exit around it. Changed exits are held against samples | `cdn` 28, without the first | It uses a subset of the ports, and hides none of their marks |
| 10 | Leave out entries that only hand packets to a neighbour | 350 | They have that neighbour's own findings. They stay where dead ends matter |
| 11 | Seek a witness in haste first | 3.0 | Witnesses are exact, and the full search follows |
| 15 | Lowering doesn't check entries' filters again | 3.6 | They need only some height |
| 16 | Search back from a change whose neighbours had its end | 2.6 | A choice between two exact arguments |
| 6 | **Shields:** a permit on nearly all switches keeps its headers out of lower flows | `sdn_flows` didn't load in 14 GB before it | No such packet enters the flow. A switch without the permit is marked |
| 7 | A filter may go uphill if others carry it down | 16 | The detour is one downhill hop, and its switches are watched |
| 8 | Null routes mind only flows that deliver what no route does | 1,100 | For other flows, the class's ends are already compared |
| 13 | One mark for a deny that crosses many flows | 16 | A wider mark |
| 18 | A cable to itself that only entries use is part of them | `firewalled` 11 | No fork comes before it. Any other use ends that. **This one is a special case** |
| 19 | Pass over a stray deny on links that the class doesn't take | 7.8 | No path meets it |
| 21 | Tell the core that a class has no exit | 8.2 | Nothing is wanted there |
| 20 | Seek an old dead end among the first entries | no gain shown | Only an order |

### Exactness

- The from-scratch checker agreed on 640,000 steps: 144,000 with the last build, and the rest before patch 18's fix. No wrong verdict was found.
- Existing generators seldom reach sure gates or shields, so patch 17 adds one. In its 68,000 steps, each of 24 counters in the new code was hit 300 times or more. Patches 15, 16 and 20 had none.
- 4,496 verdicts of `acl-tiers`, `cdn` and `firewalled` were decided again from scratch, at scale 0.002. None was at full size.
- Twelve bugs were planted. The generators caught eight within 30 s, one by a panic. The other four needed patch 22's cases, so **random testing of these guards is weak**.
- The tests of `tables`, `proof`, `core`, `engine` and `compare` pass. The cluster's weren't run.

That is far less than the 13 million steps which found the successor's 17 wrong verdicts.

### What failed

- Without patch 5, patch 2 made `acl-tiers` load in 106 s, with a million marks.
- Charting sure gates for every zone, with all of a switch's actions, took `larkspur` to 8 cores. Now only edited or often-asked zones are charted, and overlapping actions are merged.
- Patch 18 first took unused cables too. Losing one stalled `mesh` for 25 s.
- Patch 10 didn't help `campus`'s slow step, which sorts the longer prefixes again for each cube.

### What remains

1. **Any step that reaches the core with a network-wide upstream costs 0.1 s a cube.** On `firewalled`, lifting an exit's deny beside a broad uneven fault takes seconds. Let the core skip entries' ACLs until it has a candidate.
2. Broad routes and ports beside faults are most other slow steps.
3. Sure gates are off at switches without U-turns, and for exits' ACLs. They read only a zone's first 64 places, and need one gate to be the strictest on a whole mark. `acl-tiers` is built to have one, and real roll-outs may not be.
4. Shields, zones and patch 18's cables are chosen at the load only.
5. Next I would soak patches 4, 5, 6 and 9 for tens of millions of steps, have someone else read them, and drop 16 and 20 unless they show a gain.

## The sweep

The search's time was a product: classes × ACL entries × states. The sweep removes each factor. It only clears classes, so alarms still come from the search.

| idea | patch | why it is sound |
|---|---|---|
| **ACLs as symbols.** A state's value lists its ends, each with the zones passed on the way. Filters that forward are symbolic cases | 3 | A path whose symbols are a subset of another's takes all its headers, whatever the entries. Equal symbols come from a zone or from equal entries. Narrower marks have their own suspects |
| **Classes as bits**, 512 a walk | 3 | Each lane has its own routes. On a cycle, ends are a least fixed point and loops a greatest |
| **Changed states first**, then upstream while worse | 3, 5 | Up to its first differing arc, a path is on both sides. A place of loss is old if an entry reached it before, past no other symbols |
| **A floor.** No state is walked that is no higher than every site | 5 | Paths go downhill until their first site, so it delivers just what its colour passes. Unless the step is steady, changed switches count as sites |
| **Listing.** A class gets a lane only if it has a member at a switch that was read | 5 | The same reads give the same answer. Only a member at a site can lower the floor |
| **From the sites**, if few switches lead there | 8 | An entry with a finding reaches a site of that kind |
| The proof tells which classes have exits | 3 | Only loops and dead ends count for the others |
| Hidden marks, and routes that change no port, make no suspect | 4, 6 | The suspect around them has the same sites; no arc differs |
| Marks merged by layer, or by dead action | 7, 9 | A wider mark only adds sites |

A suspect gets a short sweep, a short search, a long sweep and a long search.

### Figures

Full size, one thread, CPU time, one run each, on seeds that were fresh. Each cell is cores, then the longest step. "Before" has patches 1 and 2, and "after" 1 to 11.
A percentage is how much of the wave was reached in 25 to 60 s. **Such a run's cores understate the cost**, since an incident starts at 21%.

| | 0.6.0 | before | after |
|---|---|---|---|
| `larkspur` 8821 | 0.40, 46 ms | 14.3, 18 s (56%) | **0.39**, 97 ms |
| `larkspur` 8822 | 0.44, 141 ms | 1.27, 340 ms | **0.38**, 86 ms |
| `larkspur` 8823 | 0.44, 91 ms | 8.4, 17 s (95%) | **0.32**, 85 ms |
| `mesh` 8821 | 0.29, 35 ms | 0.37, 88 ms | **0.32**, 88 ms |
| `mesh` 8822 | 0.34, 24 ms | 0.56, 65 ms | 0.69, 1.7 s |
| `mesh` 8831 | | 0.58, 56 ms | 1.29, 2.9 s |
| `peer` 8821 | 0.13, 5 ms | 5.3, 659 ms | **0.37**, 29 ms |
| `larkspur` 8824, `rack` | 13, stuck for 37 s (22%) | 3.6, 5.6 s | **0.67**, 393 ms |
| `spine` | 6.4 (50%) | 9.4, 17 s (50%) | **3.6**, 1.8 s |
| `bad-acl` | 9.6 (32%) | 20, 43 s (24%) | 16, 2.6 s (28%) |
| `pod` | 13, stuck (21%) | 16, 27 s (29%) | 15, 11 s (29%) |
| `plane` | 13, stuck (21%) | 20, 2.7 s (22%) | 21, 8.3 s (22%) |
| `bad-default` | 9.2, stuck (34%) | 20, 15 s (23%) | 24, 21 s (23%) |
| `family` 8811 | | 217, 23 s (7%) | 205, 22 s (4%) |
| 8812 | | 1.00, 34 ms | 1.05, 84 ms |
| 8813 | | 31, 5.1 s (27%) | 103, 28 s (10%) |
| 8814 | | 20, 1.2 s (43%) | 16, 1.2 s (52%) |
| 8815 | | 0.54, 70 ms | 1.01, 116 ms |
| 8816 | | 117, 45 s (18%) | 113, 46 s (18%) |

The family's "before" is by the wall clock, with 93% or more of it on the CPU.

Patch 12 mends `mesh`, where the short search stopped just before its end. Only these were run again:

| with patch 12 | cores | longest |
|---|---|---|
| `mesh` 8822 and 8831, which prompted it | 0.36, 0.32 | 126, 76 ms |
| `mesh` 8841 to 8844, fresh | 0.24 to 0.33 | 60 to 103 ms |
| `larkspur` 8841 and 8842, fresh | 0.43, 0.62 | 120, 145 ms |
| `rack`, `spine` | 0.48, 2.4 | 257 ms, 2.2 s |

### What each idea gained

Runs vary by about a quarter. Symbols, exits and patches 4 and 6 can't be turned off alone.

| off | `larkspur` 8821 | `rack` 8824 | elsewhere |
|---|---|---|---|
| nothing | 0.39, 97 ms | 0.67, 393 ms | |
| the sweep | 19, 20 s (47%) | 8.6, 22 s (30%) | `family` 8815: 0.63 |
| the floor | 4.3, 3.4 s | 3.3, 4.6 s (74%) | |
| listing | 1.4, 809 ms | 1.2, 740 ms | |
| bits | 0.84, 815 ms | 4.8, 3.6 s (53%) | |
| from the sites | 0.48, 106 ms | 0.67, 658 ms | |
| merging by layer | 0.45, 147 ms | 0.64, 318 ms | 8813's step of 28 s falls under 0.5 s |
| dead actions | 0.48, 116 ms | 0.70, 303 ms | With both off, `plane`: 20, 1.3 s (22%) |

### Exactness

| patches 1 to 11, against | steps | differ |
|---|---|---|
| The from-scratch checker, with lowered thresholds too | 1.45 million | 0 |
| The unpatched engine at full size, incidents included | 1.42 million | 0 |
| Labels | every run above | 0 |

The first row swept 4.8 million blocks: 708,000 to a floor, 2.0 million by listing, 600,000 from the sites and 784,000 inside the fence.
Earlier rounds found three missed findings, now mended: two rewrites compared equal, the floor cut off an edge port's forwarding filter, and a ghost lowered a merged site.
Patch 12 agreed on 240,000 more steps. More misses may be left. The test suite wasn't run.

### Wrong guesses

- **That bits would do it.** Patch 3 alone needed 4.8 cores on `larkspur` 7103. A pass over 2 million classes takes 0.14 s with no walk, and 1.2 s with one,
  not 8 ms. Heights, which skip classes, gain most.
- **That fewer marks help.** A merged mark is a broader suspect, and the search pays for that.
- **That work bounds time.** Long lists of symbols twice took seconds uncounted.

### What remains

| | measured | next |
|---|---|---|
| `bad-acl` | 0.6 s a step, against 70 ms allowed. With no finding, every class is swept | One lane for all of a layer's children, with a switch's actions as cases |
| `plane` | 0.14 s a step, against about 5 ms | Show once a step, not once a suspect, that a switch has a way past all dead ones. Find the witness before listing suspects |
| `pod`, `bad-default` | 4 to 5 s a step. Traces suggest that cycles of hundreds of switches are iterated for each block, and that classes on a cycle are left to the search | Share a cycle's values among blocks |
| The family | One rewriter on a suspect turns the sweep off, which is probably why 8814 never used it. On 8811 and 8813 it left over 90% of classes | Make a rewrite a symbolic end, and find why those classes are left |

The sweep adds 2,500 lines. Its changes to `tables` are two accessors.

## The two together, with the join and snapshots

Here patch 1 is the join, 2 the facts, 3 the sweep and 4 snapshots. Stacking them showed five false `safe`s:

| cause | from |
|---|---|
| A route that begins to follow an exit gave its class a new end, unchecked | `shapes` 9 |
| One outer exit stood for others with different tails | `shapes` 5 |
| A zone's model, edited twice in a step, was handed to a member that the first edit had cleared | `Zones::note_edit`, which is older. Seen only with patch 3 |
| The floor took a half-paid tail for a whole one | `shapes` 5 with `tail` |
| The sweep took a porch's ACL for an open one | `shapes` 18 with `tail` |

### Other conflicts that needed judgement

| conflict | ruling |
|---|---|
| Detours lead uphill, and the floor assumes that nothing does | No floor beside one. No test shows the need |
| The join's `allow`, `settle_up`, indexed `expect`s and `leave_out` | Kept, in the pool too. The player sets no `graph_limit` |
| Sweeping first slows `acl-tiers` and `cdn`. Searching first slows incidents | Only steps that edit filters get a brief search first |
| Snapshots lacked what `shapes` and the sweep read | They carry ends, colours, strays, detours and steers' counts. `Proof` is `Sync` |
| Sure gates can't be copied cheaply | Steps that they may clear are sifted in order |
| Sweeps and hasty searches can't pause | Neither is split |

### Figures

Full size, single runs on a busy machine, where CPU times vary by half. Seeds 9501 to 9504 informed the rule on searching first. No answer went against a label.

Cores and the longest step are from `scoreboard --judge-s 45`. A percentage is how much of an unfinished wave was reached, so those rows are rough.
The p99 is from the player's last set-up in `snapshots`: 4 shards, 10 cores.

| network | patch 1 | patches 1 to 3 | p99 with all four, ms |
|---|---|---|---|
| `larkspur` 9501 | 3.9, 31 s (86%) | **0.85**, 2.6 s | **15** |
| 9502 | 31, 45 s (11%) | **0.82**, 0.38 s | **18** |
| 9503 | 10, 41 s (32%) | **0.81**, 0.27 s | **17** |
| `mesh` 9501 | 12, 44 s (27%) | **0.77**, 0.26 s | **1.2** |
| `peer` 9501 | 4.4, 0.66 s (75%) | **0.35**, 0.05 s | **0.9** |
| `larkspur` 9504 `+rack` | 6.9, 1.4 s (47%) | **0.81**, 0.36 s | **27**; the incident's 36 |
| `+spine` | 6.3, 3.5 s (52%) | 2.4, 11 s | 559; the incident's 3,298 |
| `+bad-acl` | 14, 0.47 s (24%) | 9.8, 1.0 s (32%) | 765 steps unanswered |
| `acl-tiers` 9501 | 6,271, 13 s (under 1%) | 7.2, 2.7 s (41%) | 5,797, nearly all in order; one `too_complex` |
| `cdn` 9501 | 736, 36 s (under 1%) | 9.9, 0.34 s (32%) | Over 6.5 GiB |
| `campus` 9501 | 26, 37 s (13%) | 25, 39 s (13%) | Over 6.5 GiB |
| `anycast` 9501 | 3.0, 3.0 s | 3.0, 2.9 s (96%) | **59** |
| draw 9501 | 37, 6.2 s (9%) | 4.1, 4.9 s (69%) | 3,360 |
| 9502 | Stuck for 46 s (under 1%) | Stuck for 36 s (under 1%) | Over 6.5 GiB |
| 9503 | 46, 35 s (7%) | 43, 32 s (7%) | Not played |
| 9504 | 79, 30 s (4%) | 84, 32 s (4%) | 290 steps unanswered |

On one thread, patch 4 cost `larkspur` about a fifth more, on the build before the last. The 3.4 for `cdn` is on 7e477fa2.
