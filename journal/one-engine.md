# One engine for any network

**State: in service since [the join](the-join.md).** When this was written, it had been joined to the cluster, measured, and taken out again.

## The problem

0.5.0's charts and sketches are fast on `larkspur` and `mesh`, and nowhere else. Of 21 fresh draws at full size it kept up with none, and 13 didn't
load in 150 s. On the scoreboard, `direct_connect` needed 1,351 cores, and `sdn_flows` and `tenant_acls` didn't load. A dead spine took `larkspur` to 5 to 12 s.

## The options

The first four were measured before this work, as cores for the wave on one thread.

| option | gains by itself | why it isn't enough |
|---|---|---|
| 21 small fixes of 0.5.0 | 3 of 8 draws under 10 cores, at a tenth of full size | Each fix uncovered another cliff, and incidents gained nothing |
| Heights that fall at each hop, and lowering | Median draw 0.8, worst 17 | 8 to 9 on `larkspur`, and 160 to 1,200 on the operators' shapes at 600 switches |
| Colours of ACLs, with promises at forks | 0.3 on `tenant_acls` | Only inconsistency. It stores a colour for each prefix and switch, and fails on draws |
| Filters walked as though nothing lay above them | 0.3 on `direct_connect`, 0.5 on `sdn_flows` | Only loops and losses |
| A new proof in front of the old core | Not built | The old core is slow without sketches, and they need the old tables, so there would be two sets |
| **One proof with all three methods, and a new core** | [below](#figures) | Chosen |

The crates are `tables`, `proof` and `core`. Each `lib.rs` says how its parts fit.

- **Heights and colours are labels of a prefix's members, and are inherited.** A longer prefix may only lower a height, so it never spoils a shorter one's proof,
  and a default route is one test. A colour is stored only where it departs from the covering prefix's. That keeps `larkspur` to 1.3 GiB.
- **A failure is a mark**: some headers, a switch, and what can go wrong there. No number of marks turns the proof off.
- **The core has no sets of headers.** It walks one packet for a whole cube, and leaves claims about single switches. Only the filters and longer prefixes that
  would break a claim are searched. So its cost depends on the argument that it picks, and most of the work went into arguments with few claims.

## What each change gained

Cores for the wave, on seed 1, which these changes were tuned to. The machine was overloaded by a varying amount, so a factor of two between rows means little.
The counts of cubes don't depend on that. **Each row includes those above it, and none was measured by itself.** Steps were cut off at 10 to 300 million steps of work,
and the first five rows didn't reach the wave's end, so they understate the cost.

| change | `larkspur` | `mesh` | and |
|---|---|---|---|
| The proof, with a core that argues forward from the change | 241 | 20 | |
| The same design after its first fixes, cut off at 30 million | 40 | | |
| No zones of ACLs that deny only hosts. Cut-offs are sought from the faults. A small layer is proved afresh within the step. A leak is judged by the denies that it can meet | 23 | | |
| "The change reaches no fault" is shown backward from the faults | 6.4 | | A rack's default route beside a looping one: 60,744 cubes when cut off, and 309 in all by the row with 2.1 |
| Inconsistencies are sought among the entries that lead to an uneven mark | 4.6 | 2.3 | |
| A header that a switch on the way denies needs no claim. A repair takes its ghosts' marks away | 3.4 | 2.1 | |
| A bundle's lost member is cleared at once. A broken switch is one mark | 3.1 | 2.3 | A dead rack: 2,339 cubes to 18 |
| Hops are kept from cube to cube. A short "no" is preferred to a long "yes" | 2.1 | 1.0 | The slowest step of `mesh`: 14,856 cubes to 1,118 |
| A switch that has a way past all faults needs no search | | | A dying spine, at a tenth of full size: two borders' ports were cut off after 1 to 2 s, and then took under 0.2 s |

In the same minutes as the row with 2.1, 0.5.0 needed 1.95 and 0.40, by the wall clock.

## Wrong guesses

- **That the proof was the hard part.** It cleared 80 to 99% of changes at the first try. Nearly all the time was in the core, beside faults that `larkspur` plants on purpose.
- **That a search should start at the change.** Paths fan out, and from a spine the longer prefixes lead everywhere, so "this reaches no fault" named every class.
  Few switches lead to most faults.
- **That a path is a cheap claim.** Each deny on it is a cube, and each of those walks 400 switches again. One standing fault cost each broad change 100 cubes.
- **That the fence only saves work.** A route that delivers inside a switch lets the fence through, and then every hidden deny matters. Sifting was then 1.3 of `mesh`'s 3.3 s.
- **That merging a broken switch's marks was plainly sound.** A bounded search leaves a longer prefix's loss to that prefix's own suspect, and merging had removed those.
  The comparison found it in 600 networks. [Three more bugs](checking-the-proof.md) were of that form.
- **That a million random steps showed exactness.** Most random networks are so broken that the proof clears nothing. A generator of networks that nearly work found 14 more misses.
- **Sorting zones from the spines down** split each pod's ACLs. They are now joined among the neighbours of the switches with fewest links first.

## Why it isn't in service

Exact comes first, and 0.5.0's verdicts are exact.

- **It still misses findings now and then.** About 13 million steps and two readings found 17 wrong verdicts, the last two shortly before the work stopped. One wrong audit is [open](checking-the-proof.md#open).
- **The whole suite never passed on one commit with it.**
- **It is slower than 0.5.0 on `larkspur`, `mesh` and `peer`**, as below. So it is on `overlay`, on Stanford's ACL trace (3.6 times), and for an audit of `larkspur`
  (18 s on one thread). Beside 10,000 intents or an unmodelled rule, it wasn't shown to be as fast.

## Figures

48ec9fb and c71a941 were run in turn on an idle 32-core machine, at full size, on seeds 7101 to 7103, which nothing had been tuned to. Every answer that came matched
its label. None was decided again from scratch. The commands are `hopcheck bench SHAPE --job engine --seconds 3 --recheck 0 --seed N`, and for the cluster `--seconds 8` with no job.

| | floor | 48ec9fb | the new engine |
|---|---|---|---|
| `larkspur`: cores | 0.05 | 0.27, 0.32, 0.32 | 1.4, 1.8, **16.9** |
| Its longest step | 8 ms | 24, 26, 76 ms | 0.53, 0.36, **26.7 s** |
| Its load, and memory | | 35 to 41 s, 1.1 GiB | 32 to 33 s, 1.6 GiB |
| Its p99 on a cluster | | 8.0, 8.3, 7.2 ms | **21 s, 36 s**, and no end in 80 s |
| `mesh`: cores | 0.05 | 0.26, 0.33, 0.40 | 0.53, 0.54, 0.64 |
| `peer`: narrow changes a second | 1 million | 250,000 to 276,000 | 190,000 to 208,000 |
| `peer`: cores | | 0.10 to 0.11 | **7.5 to 8.7** |

So seed 1 had flattered it. `hopcheck scoreboard ROWS --limit-s 110 --load-s 80 --judge-s 25 --limit-gib 7`, run once, finished 3 of 38 rows. For the others, cores are of the part that was reached.

| rows | load | cores | longest step |
|---|---|---|---|
| `draws --seed 7201 --count 16` | 20 to 57 s. 7208 and 7213 didn't load in 80 s | 0.45, 2.0, 2.2, 2.8, 3.6, 4.5, 4.8, 8.5, 13.5, 14.6, 58, 78, 163, 629. The median of the 16 is 11, and only 7203 finished | 0.08 to over 26 s |
| `larkspur+each` | 35 to 40 s | 5 to 9, with a fifth to a third of each wave reached. Some may have stopped before their incident began | up to over 18 s |
| `gpu-rails`, `isp` | 26, 16 s | 0.5, 0.8. Both finished | 0.7, 5.9 s |
| `dragonfly`, `anycast`, `overlay`, `campus`, `firewalled` | 13 to 47 s | 2.3, 4.0, 5.7, 9.6, 24 | 4 to 17 s |
| `backhaul`, `cdn`, `acl-tiers`, whose author hadn't read the engine | 6 to 19 s | 11, 414, 8,006 | 2 to 21 s |

On other draws 48ec9fb loaded 8 of 21, and needed 53 cores at best. **The proof does its job**: it clears 76 to 99% of changes on every draw that loads. The time is in a few steps of the core.

| to reproduce | the step | what is known |
|---|---|---|
| `larkspur`, seed 7103, changes 54999 and 55999 | An aggregation switch's default route gains an unplugged port. Then a rack of that pod changes its own | The rack leads to the fault, so no short argument holds. Each had 30,000 to 80,000 cubes when cut off at 2 to 3 s |
| `peer`, any `delete_filter` of `override` | A /0 filter goes, and bares 5,377 routes | The /0's own class is lost, so the core shows that no start delivers it, and holds all 32 million routes against that: 0.6 s. The proof knows which classes have exits, and could say so. Forgetting the hops of a large layer's members one by one was another two thirds of the counted work, and is mended since c71a941 |
| `larkspur` on a cluster | Not traced | It is far worse than the engine alone on the same seeds, though its wave is longer. Look at the fall-back to the BDD walk first |

## Next steps

These are as they stood then. The engine [has since been joined](the-join.md).

1. **Put it back.** `git revert f9c7659` joins it to the cluster again, with charts and sketches deleted, and with its manual. Do that on a branch.
   It stops at `kinds.rs` and `audit/causes.rs` in `crates/engine/src`, which have changed since: `git rm` both.
   `hopcheck-compare --successor` soaks the three crates without it.
2. **Soak until tens of millions of steps find nothing**, with audits and intents. See [the record](checking-the-proof.md).
3. **Mend the three steps just above**, judging by fresh seeds only, and get the whole suite to pass. Have someone else check the tests that changed.
4. **Share work among classes.** Ports that come back, and ACLs that are rolled half-way out, gain paths beside a broad fault. Each class then really differs, and
   is walked alone. Walk 64 or more sibling layers, or sibling cubes, as the bits of a mask. Then split a slow suspect among idle cores.
5. **Say which way an uneven mark errs.** If it only denies more, a header that a clean path denies is delivered by none, and the path's denies need no cubes.
   Comparing a fork's colours without the switch's own zone would also stop most loops from counting as uneven.
6. **`sdn_flows`** has 116,000 breaches and 155,000 marks of ends at a tenth of full size. One permit on every switch shields the lower flows, so no packet is in them
   to be taken out: keep such shields, and mark only a flow's filter that lacks one. The firewalls' default `deny` is a mark for each class, though no route leads to it.
7. **Choose zones and the fence again** when a roll-out has left most of a zone unlike its model.
8. Fault histories above 250,000 rules: `known_issue_so_should_large_tables` shows the gap. A fault inside a waiver that covers more than 32 prefixes still pages: that needs an audit that bounds a fault's destinations.
9. Delete the BDD walk, which intents, `diff` and unmodelled rules still use. Then meet three more networks at first sight.

The other decisions are in [load and cleared changes](load-and-cleared-changes.md), [rewrites](rewrites-in-the-proof.md), [audits](audits-by-marks.md),
[intents and diffs](moved.md) and [unmodelled rules](sifting-for-unmodelled-rules.md).
