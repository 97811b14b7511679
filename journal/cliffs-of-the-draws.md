# Cliffs of the draws

T10 asks that fresh draws of `family` keep 100 ms. Three of five didn't finish, and nobody had looked at why. **The target is still missed.** This is what was found, and what is left.

Figures are `replay`'s CPU time on a machine with three times as many jobs as cores, in single runs, so a factor of 1.5 is noise. All the work and the readings are models'.

## How we looked

`replay family SEED --scale 0.02 --shards 1 --seconds 2` has 850 switches, loads in seconds, and showed nearly every cliff. We ran it under `perf` with frame pointers.
A profile said little, since it was flat. What told the causes was a line printed for each suspect, cube and sweep of one step (`--from N --through N`), with its claims and work.

Of 16 draws, 4 had no cliff at that size.

| cause | draws | now |
|---|---|---|
| One DSCP mark and one unmodelled rule: every touched class was walked with BDDs | 4 | mended |
| Policy routes by source, by the dozen or hundred | 5 | cheaper, still a cliff |
| No U-turns: a step that makes a loop also marks a loss, and to refute that walked the whole network up to eight times | 3 | mended, but for the mark's suspect inside the fence |
| Hundreds of standing faults, each a suspect of every broad step | 4 | cheaper |
| A wide deny on a busy link with one next hop, which has no witness | 2 | not mended |

## The wrong guess: a slow search

The design took the search to be a hundred times off its floor, and asked for a quicker walk. It takes 50 to 150 ns for a step of work, and no function has over 15% but where ACLs run to thousands of entries.
Set operations, hashing and allocation are each under 5%. The time went on **walks that decided nothing**, so we removed those and built no new walk.

## What was changed

These alter only the order or the amount of work.

| change | gain |
|---|---|
| Guesses in haste stop after a first one that was dear, in a single class. A walk upstream ends when its patience does | These five went in together, with the next table's second row. Narrow routes of 31003 went from 550 µs to 45 on average, and those of 15205 from 2,000 to 62 |
| If the step marked one of a few sites, those are tested for a loss before anything upstream | |
| A suspect of few classes gets a sweep and a search in turns, each with more work than the last | |
| The argument isn't carried on along a closed flow, which only ends at its last filter | |
| A switch's nodes share their rule, and a hub's links aren't each looked up | |
| One path is tried before the region round a site, and a region that keeps being too large is tried less often. The sweep names a fenced ACL by its entries | With the fourth row below, 31016's step 36705 went from 1,048 ms to 373. We didn't part them |
| A step of a few classes isn't first sampled for a black hole | 47010's narrow routes: 1,300 µs to 580 on average |
| Beside unmodelled rules that no rewrite meets, a step's preimages aren't worked out | 47009's groups: 92 µs to 41 on average |

These rest on an argument, which is in each module's header or beside the function.

| argument | gain by itself | fails without it |
|---|---|---|
| Rewrites are held against unmodelled rules by their whole matches, and not by destination | 15202's seventh step took 24.6 s, and now its longest takes 0.17. 15203 had a step of 16 s | `a_mark_brings_packets_to_a_rule_only_if_their_matches_overlap` |
| A rewritten packet comes only to what lies beyond a node that rewrites it | Not parted | `default-tunnel-after-a-crowd` |
| The sweep clears a lane of loops or losses if no site has one | **None seen.** The port steps that it was meant for (31003, 31029) spend their time downstream | `block-ingress` |
| Only filters that overlap the cube keep a switch from starting what it relays | 31009's default route: 1,140 ms to 75, probably with the fenced ACLs' names | No case of its own |
| A link that comes up beside its twin can only be a new step of a cycle | 31026's step 6780, at scale 0.1: 23.6 s to 0.26 | `twin-on-a-cycle`, `twin-past-an-in-filter`, `twin-past-an-out-filter` |

Following a mark's packets downstream [gained nothing](../experiments/marks-downstream).

## Twenty fresh draws, in `replay`

Seeds 47001 to 47020, at scale 0.05 in one shard, for 2 s of the wave or 6 s of CPU time. "After" also has that session's other work on the engine.

| cores that the wave needs | before | after |
|---|---|---|
| 3 or fewer | 8 | 11 |
| 3 to 10 | 4 | 5 |
| more, or no end in 140 s | 8 | 4 |

This is far from full size. A draw that needs 3 cores here may well miss there.

## On a cluster

Full size, 32 quiet cores, 8 s of the wave under `perf record`, single runs of 120ab93e. No answer contradicted its label, and none was decided again from scratch.
**These seeds aren't a fair sample:** we had profiled them, and chose those that looked near the line.

| | p99, ms | what bounds it |
|---|---|---|
| 31019, 31020, 31017, 31014 | 28, 28, 37, 77 | 31014 has one `too_complex`, and 12 cores of searches that scan long ACLs |
| 15203 | 157 | It had no end before |
| `campus`, seed 71103 | 163 | It had 99 on 0.7.0. The host was contended, and the acknowledgement alone took 53 |
| 31012 | 546 | 12 cores of sweeps, with no U-turns and 3,000 faults |
| `dragonfly`, seed 1 | 722 | Probably a hub's port, which took 495 ms in order in `replay` |
| 31026 | 862, and 80 unanswered | The BDD walk, on ACLs of 2,500 entries |
| 31016 | 8,860 unanswered | Searches beside 3,000 faults, and copies for snapshots of bulk steps |

`campus` with seed 1 has no cliff in `replay`, in two of 15 shards at full size. We didn't have the seed that gave 2,309 ms, so a regression isn't ruled out.

## What is left

- **Policy routes by source,** in about a fifth of draws. A flow that only some switches carry really does have findings of its own, since a new next hop can pass its carriers by. So each suspect needs a cube for each policy.
  Making policies the sweep's lanes would take 512 at once. They also make the sieve for unmodelled rules pass every class (31013, 31027).
- **Suspects beside a tunnel or a NAT aren't swept,** so a default route or a wide deny can take 100,000 cubes (47006, 47009).
- **The BDD walk** that takes over from a search can run for minutes on long ACLs (47014).
- **A DSCP mark** still doubles each suspect, and the second has no regions.
- **Steps of 10,000 operations** take 25 ms of each shard's order, since every group goes to every shard.
