# One general method for any network, and why it wasn't released

## The problem

Charts and sketches are fast where one of about a hundred special cases applies. On the first eight draws of [the family](the-family.md), at a
hundredth of full size, the engine kept up with one. Four needed 25 to 315 cores, and three judged almost nothing. Adding a case for each
was how it had come to 27,000 lines, so we built a replacement: [experiments/summaries](../experiments/summaries).

## The design

| option | thought |
|---|---|
| Atoms over all fields, as in AP Verifier | Each ACL edit splits classes everywhere, and memory grows faster than the rules |
| Keep charts, and put a general path under them | The general path needs its own upkeep, so the engine would only grow |
| **Summaries** | Built. One mechanism for routes, groups, ports and ACLs, with a stated worst case |

The address space is cut into *zones* of about 1,500 routes. In each, a switch has a *summary*: one hash-consed expression of how its
paths end (delivered, lost here, denied if in this set, a fork of these), and a rank that rules most loops out. An ACL is known by a digest of
its decision diagram, so its spelling doesn't matter. A change is cleared if its next hops' summaries are alike, or if the switch's own outcome
is what it was. Otherwise the move is followed upstream as far as it makes a difference, and one header goes to the exact core. The worst case is zones ×
switches visits, whatever the number of classes. [Rewrites](rewrites-by-outcome.md) were carried over to it. The engine fell from 27,500 lines to 22,600.

## On fresh draws

Seeds 5001 to 5020 at full size, shard 7 of 15, 3 s of the wave, one run each on a busy machine. A figure is processor time over the wave's length, so a
shard keeps up below 1. Judging stopped after 12 s, and a run after 75 s. No verdict had a kind that its label rules out.

| seed | released: cores | slowest change | summaries: cores | slowest change |
|---|---|---|---|---|
| 5006 | 0.61 | 0.21 s | 0.20 | 0.21 s |
| 5013 | 1.8 | 3.5 s | 0.20 | 0.013 s |
| 5005 | 3.9 | 2.0 s | 1.9 | 1.7 s |
| 5012 | 23 | 1.2 s | 6.1 | 3.4 s |
| 5016 | 33 | 22 s | 0.69 | 0.056 s |
| 5014 | 181 | 6.5 s | 109 | 23 s |
| 5004 | 433 | 8.4 s | 14 | 19 s |
| 5018 | 544 | 2.9 s | 41 | 0.41 s |
| 5020 | 18,000 | 25 s | stuck in a change | |
| 5003 | stuck in a change | | 1.8 | 0.26 s |
| 5017 | stuck in a change | | stuck in a change | |
| 5002, 5015, 5019 | stuck in a change | | didn't load | |
| 5001, 5007 to 5011 | didn't load | | didn't load | |

So summaries are 1.7 to 47 times cheaper wherever both finish, and still keep up with only 3 of 20, against 1. The draws that didn't load
all have filters that forward by source. On two seeds that it had been tuned on, with no ECMP, an earlier version was 2 and 20 times dearer.

## On the cluster

| full size, 32 cores, one run each | released | summaries |
|---|---|---|
| `larkspur`, p99 | about 7 ms | 31 s; 24 s after the first fixes below |
| `larkspur`, load | about 20 s | 29 s |
| `mesh`, p99 | about 7 ms | 122 ms, on a busy machine |
| `peer`, narrow changes a second | about 330,000 | 306,000 |
| `peer`, a safe default route | 0.011 ms | 4.5 ms |

One `larkspur` shard costs 0.1 to 0.5 cores by itself, which looked like enough. It isn't. A broad change that moves outcomes takes 20 to 500 ms in
every shard, both replicas pay for its upkeep, and a replica that goes back pays twice more. The dealing counts 12 µs for each step that is
taken back, so it goes back more as it falls behind. The verifiers used three times the processor time that single shards predicted.
We infer that cause from the totals, and didn't trace it.

We tried keeping each shard's last free replica clear of slow steps (`slow-steps/one-free-replica.patch`). `larkspur` went from 24 s to 28 s, and
`mesh` from 122 ms to 1.7 s. The last fixes, worth about half of a shard's cost, weren't run on a cluster: single changes of 200 to 500 ms
came more than once a second, which rules out a p99 of 100 ms.

## The choice

The operator's own network comes first, and summaries would have lost T0, T1 and T9 without winning T10. Shipping both engines, chosen by
network, would have made 35,000 lines and two sets of bugs. So charts and sketches stay, and T10 is missed.

That also says what the shortcuts are worth together: a factor of 400 on `peer`'s default route, and the whole target on `larkspur`. The gain comes from
**sharing work between prefixes**, which charts and sketches do and summaries don't. We didn't measure each shortcut apart.

## What each fix was worth

| finding | fix | effect |
|---|---|---|
| A border's default route made all unused space "wanted", so every null route was a possible black hole | Longer routes shadow it | 27 cores to 0.75 on `larkspur` at 0.1; later a safe default route from 7 ms to 0.6 |
| An edit of a rack's egress ACL moved every switch's outcome | If all summaries are equal, replace them at once | Family seeds 1, 5, 8 at 0.01: 4.7, 3.0, 8.1 cores to 1.4, 0.7, 0.5, with two smaller fixes |
| To see if a loss was new, all racks' ACLs became diagrams | Try one header, and subtract only a path that takes it | Mending a rack from 1.9 s to 60 ms |
| Asking whether all homes agree cost more than most searches | Ask only after 50 visits | A quarter of the judging |
| A replica that leaves a step still did all its upkeep | Put off switches that have no summary | 40 ms to 3 ms |

## Wrong guesses

- **That a microsecond a visit was cheap enough.** A shard has 1,000 zones, so the floor for a change that moves anything is 20 ms. We worked at
  a hundredth of full size for too long, where there are too few zones for that to show. The first full-size cluster run came far too late.
- **That the cluster would hide slow steps.** It hides a few of 20 ms, and collapses under many.
- **That a fork needs two next hops.** Parallel links become two ways once a filter tells them apart.
- **That ranks cover every arc.** A filter that steers at an edge port makes an arc that no summary rests on, and it gave a false `safe`.

The random comparison found both of the last two, and two more. It finds more if it also judges the steps that only set a scene.

## What to try next

1. Share a change's work between zones whose next hops have equal summaries, with the destination's own ACL left symbolic. On `larkspur` nearly all
   1,000 are alike, and that would also spare dropping summaries when a rack's egress ACL changes.
2. Count going back by measured time, and let a replica that only applies a step put its upkeep off.
3. Keep policy routing that names no destination out of the zones. Now each zone makes a case of each such match.

And for the released engine, from its profiles on these draws:

- A switch with no U-turns that delivers is always a defect of its chart, though it is harmless where the route names two edge ports or more. That sends
  nearly every change to the sketches, in about half of the draws: one shard of seed 16 needs 10 cores, against 0.3 with summaries.
- Loading is stuck in two places. Outlining an ACL compares each entry with all earlier ones. Digests under filters that steer by source grow huge
  diagrams. We bounded the second at 50 million steps, and three such draws still didn't load in 50 s, so that wasn't kept.
