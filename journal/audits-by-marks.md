# Audits by the proof's marks

This is of [the engine's successor](one-engine.md), as it stands once that is joined to the cluster again.

With the sketches gone, an audit walked the whole network for every class: some milliseconds each, two million times.

## The design

Each mark becomes an *inquiry*: a cube, a kind and a place. The core goes through the cube as it does for a verdict, but what it argues is
"no cause here that isn't listed yet". A listed cause drops out of the claims, so the classes under a broad fault are never looked at.
Suspects weren't used. They carry all the sites of their headers, which a verdict needs and an audit doesn't, and splitting them is quadratic.

The from-scratch checker now lists causes too (`Oracle::causes`), and the comparison holds every set-up against it. It works with sets of
headers, so a field that is set to the value that it had makes two nodes of one state. Only the last such knot counts as a cycle.

## The filters that deny

A loss or a cycle lies at its mark. A deny that makes an entry inconsistent may lie on any of its paths, and most of the time went there.
Figures are CPU time of one thread for all of `larkspur` at scale 0.03, on a busy machine.

| method | result |
|---|---|
| Ask at every switch with a loud deny, and go upstream for an entry that delivers | 25 ms for each "no" at full size, where the deny is at an exit and all the network lies upstream |
| Also go upstream from the exits, with doubling limits | 0.2 ms for each. At full size there were still thousands of inquiries, and it hadn't ended after 20 s |
| Ask only at switches that can share an entry with the mark, by the union of all routes | 0.8 s. No gain where all entries come to the mark, which is where the time went. Dropped |
| One inquiry for all that the delivering entries upstream of the mark lead to | 15 ms for each cube in that same case, and over 8 s. Dropped |
| Trust the colours: an unlike ACL can make a cause only in its own zone, and a route that denies none elsewhere | 0.2 s |

## Rewrites

A filter that marks the DSCP for every destination was searched class by class: 120,000 cubes at scale 0.05. Now the inquiries of the other
marks are asked again for the marked header, as if it came from anywhere, and only those that might add a cause are followed from the filter.

One NAT address behind default-deny ACLs didn't end in 6 s, since rewritten packets met all the denies that the fence hides. The fence reads
neither the VRF nor `dst`, so a packet that is only moved now stays on its side of it: 27 cubes.

## Counting prefixes

The count is of the classes within the inquiries that met the cause, less those for which its switches have longer routes. It takes one pass
over those switches' routes, and doesn't ask whether each class comes there.

## Complete lists of addresses

Paging takes a fault's `addresses` for complete unless `prefixes` is set. The core stopped at a cause's first witness, and `compare` checked only causes.
A new check holds lists and counts against the checker, for whole audits and for parts with excuses. It failed on 15 of the first 23 seeds.

| option | ruling |
|---|---|
| List the exact set of destinations | Not built. One host's ACL would cut a /16 into 16 lines, and each new line is a sample for paging |
| Stop early, and always set a count | Not built. A one-host fault would claim to have more |
| Seek a cause until it has 33 prefixes, or has been shown absent elsewhere | **Chosen.** An item is a class, or a filter's prefix in one, and says that some header in it has the fault |

Counts go on class by class for 2 million steps of an audit's work. After that they are [an upper bound](bugs/fault-counts-too-few-prefixes.md).
The walk now fills the same list as the core. The core also decides which losses a local prefix excuses, so no class is walked for that.

## A bad day

`time_questions`, an example of `compare`, audits a whole network on one thread, a second into its wave. These are single runs at a tenth of the full size, in processor time
on a busy machine, where the same work varied by half. "Before" has the complete lists and nothing else. We didn't time the core before those.

| change | row | before | after |
|---|---|---|---|
| Sweep a cube for the denies that can matter, once searching it has cost as much | `larkspur` 2, `bad-deploy` | 5.2 s | 1.2 s |
| The same inside the search, for one argument's longer prefixes, with exits' symbols shared among lanes and one guess for each listed class | `larkspur` 1 | 28 s | 3.2 s |
| | `larkspur` 2, `bad-acl` | Over 20 s | 4.3 s |
| The same inside the fence | `acl-tiers` | Over 28 s | 10 s |
| Pass over switches that no live link joins to an entry | `larkspur` 2, `plane` | Over 19 s | 0.7 s |
| Hosts' marks share a sweep of their aggregate, and sweeps have their own budget | `larkspur` 2, `pod` | Too complex at 18 s | 10 s |
| One search for all the uphill marks of a prefix, split by cycle where filters come in | The same | 10 s | 9 s |
| Rounds, and a limit that hardly grows with the tables | `larkspur` 2, `bad-default` | 8 s for each of about 200 marks | Too complex at 23 s, with 299 causes listed |
| `diff` sweeps with zones, then at all entries, then for each entry in which an ACL is unlike its zone | A dead aggregation switch | Over 36 s | 1.2 s |
| That sweep leaves out denials | The same at 0.3 | 6.3 s | 3.7 s |

An entry that delivers a header itself needs no claim (`Role::Departure`), and a local prefix is excused once for all the switches that lack it. Neither was timed by itself.

### What failed

- **A sweep of only the inquiry's whole cube** did nothing for `larkspur` 1. One deny of all the cube makes every ACL suspect, and it is an exception's narrower cube that clears them.
- **Sweeps paid from the inquiry's budget.** In the first round each was broken off, thousands of times, and used up the audit's.
- **One search for all uphill marks, unsplit,** cost `cdn`'s loops three times as much and made `pod` too complex. The filters of unrelated cycles multiplied.
- **Taking in only the switches on the first cycle** gained nothing. The dead pod's cycles were in host routes, not in the aggregate.
- **Remembering which inquiries were asked.** We guessed that `firewalled` repeated them. It has one for each rack and VRF.
- **Arguing from the deliveries later** made `larkspur` and `acl-tiers` slower, and left `cdn` as it was.
- **A diff's sweep without zones** didn't end in a minute. We take it that each ACL got a symbol of its own.

### Planted bugs

Of ten, the comparisons caught eight within seconds. They missed two in 10 to 20 s: a partial deny beside a whole one in `denials.rs`, and `Departure` for an entry that is itself the denier.

### At full size

The whole network on one thread, on seeds 811 and 812, which nothing was tuned to. The target is 10 s. A cluster shares this among its shards, which we didn't time.
These runs came before the walk of what is left had a limit of its own.

| row | load, s | audit, s | beyond excuses, s |
|---|---|---|---|
| `cdn`; `larkspur`, `bad-acl` | 20; 41 | **No end** within 110 s by the clock | |
| `larkspur`, `pod` | No end within 150 s, with the incident's steps | | |
| `firewalled`; `acl-tiers` | 36; 39 | **58; 48, both partly too complex** | |
| `larkspur`, `plane` | 63 | 7.7 | 8.0 |
| `larkspur`; with `rack` | 42; 50 | 3.4; 2.8 | 3.3; 2.3 |
| `gpu-rails` | 50 | 2.8 | 1.9 |
| A draw; `dragonfly`; `anycast` | 28; 50; 23 | 1.2; 1.1; 1.1 | 1.3; 0.8; 3.1 |
| `campus`; `isp` | 28; 32 | 0.9; 0.8 | 0.8; 3.1 |
| `mesh`; `backhaul`, which had no fault | 48; 9 | 0.1; 0.0 | 0.1; 0.0 |

The diff of a dead aggregation switch takes 31 s, and is complete: no entry loses anything.

### What bounds the misses

| row | cost | lead |
|---|---|---|
| `bad-default`, `pod` | Each ACL entry on a large cycle may leave a smaller one, which is another cause, and each is searched with the whole network | Search those within the cycle's switches. Or make a loop's cause its largest cycle |
| `cdn` | 15,000 peers' flows break the argument that no entry delivers, again for each rack | Share that argument among racks |
| `overlay`, `leak` | Each rule that rewrites has its packets followed | Pass over the batches that the proof knows to be apart |
| `firewalled` | One inquiry for each rack and VRF | One for all the VRFs in which a rack has no route |
| A diff of a dead rack | Its entries lose every class, and each is walked | Group the sweep's lanes by the entries that differ |
| A sweep for paging | It loads a copy of its shard, which takes ten times its audit | Audit a snapshot of the replica |

Fault histories are still `unsure` above 250,000 rules. The tracker runs on the leader, which holds no large tables. Exact ones need each shard to audit what a step touched, on its snapshot, whenever the step changes a mark.

## Reference

The details that the manual leaves out, as of 413c3f24.

### What an audit lists

An audit searches the proof's marks, and lists every root cause with one witness.

| kind | one line for each |
|---|---|
| `loop` | Set of switches that a packet can go round among |
| `black_hole` | Switch and reason, and for a null route its prefix |
| `inconsistent` | Switch and stage (`in` filters, routes, `out` filters) that denies what another path delivers |

A fault's `addresses` name every prefix in which some header has it, up to 32 in each shard. If there are more, `prefixes` counts the routed prefixes.
That count is exact for about the first 50 ms of an audit's work. After that it takes in each prefix for which the faulty rule acts, even if no packet comes to it.

An ACL that lies on every path by which an entry delivers can't be a cause. One sweep shows that for most ACLs and hundreds of classes, so only the others are searched.

An audit's work is limited, which mostly ends it within a minute. It takes loops and losses first, and gives each mark a little work before any gets more.
The destinations that it couldn't finish are listed as too complex, and may have further faults.
