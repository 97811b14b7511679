# The line in an incident

A model developer did this and took the figures. It follows [backlogs](backlogs.md). The *line* is a replica's own thread, which takes its shard's steps in order.

## Where a late narrow change waits

`experiments/line/trace.patch` notes each step in each replica, and `why.py` puts each change that took over 100 ms down to the longest part of its wait.
These are single full-size runs of 9cc9a3a6 on 32 cores. **The host was contended:** its cores waited 170 to 400 s in each run, which is most of "commit" and "told".

| percent of narrow changes | seed | the line | commit | told | pool, search and trail | the lines' time went to |
|---|---|---|---|---|---|---|
| Pod | 15102 | Not traced | | | | `pay_debts` and its lookups, over 40 s of 132 |
| Plane | 15103 | 58 | 5 | 3 | 0.01 | Ports, 55 s |
| Reboots | 15105 | 60 | 6 | 5 | 0.35 | Narrow routes 50 s, bulk steps 17, `clear` 15, ports 10 |
| Bad default | 15104 | 19 | 36 | 20 | 0.3 | Narrow routes 49 s |
| Bad ACL | 15106 | 15 | 14 | 8 | 0.06 | Narrow routes 60 s |

So narrow changes hardly ever lose to the backlog in the pool. They wait for the line. The budget is small: 1% of a 14 s wave is 140 ms, so no shard may queue for much over 100 ms even once.

## What was changed

`experiments/line/line.rs` plays one shard of 15 in virtual time, on processor time, and counts narrow changes that queue for over 80 ms. Its machine was busy, and the same code varied by up to 1.7 times between runs.
All rows are seed 15102. Shard 4 holds most of the lost pod.

| | shard | behind the line, % | longest queue, ms | |
|---|---|---|---|---|
| Pod, before | 4 | 43 | 1,784 | |
| With the first three changes | 4 | 12 to 13 | 369 | |
| With the fourth | 4 | 0 | 32 | The longest step falls from 68 to 12 ms |
| Plane, before | 4 | 20 | 1,164 | 117 µs for a port that falls, and 150 for one that returns, on a quieter machine |
| With the changes | 4 | 3 to 6 | 299 to 643 | 51 to 81 µs, and 28 to 32 |
| Likewise | 12 | 11 to 21 | 595 to 1,351 | 78 to 148 µs, and 57 to 76 |

The first three were built together, so their shares come from the profiles.

1. **Postpone before looking.** Each bulk step of a pod searched the aggregate's 6,000 members for a loop, only to postpone its re-proof afterwards. That was over half of the shard's time, and it is what made the pod endless. The fork now does the search.
   Layers also count their placeholders, since two tests had scanned them.
2. **Ports.** Each one had both its switches' ways worked out afresh (65 µs), and searched for islands from both ends (14 µs). Now only the actions that have the port are looked at, and later steps widen the ways again, one switch each.
   A switch that only gains a link isn't searched from. The recheck now holds every action against the ways.
3. **Haste.** With a snapshot for each port, every write copies pages, and the line then frees them: about a third of a port's cost. Nearly all those steps were parked at once anyway.
   A replica that has been behind for 10 ms now names suspects for an eighth as long, and parks a storm's wide steps untried. It skips three quarters of a plane's ports.
4. **A route that hides an odd exit.** A border's route for each rack comes and goes inside the pod's aggregate, whose exit is odd. Each had its 500 hosts checked again, so 16 borders held the line for 60 ms each within a tenth of a second.
   The claim is in `odd_exits.rs`. Three of its conditions have a failing case. The other two cover each other. A second model read it, and 318,000 steps of varied cases and scenes agreed with the checker.

With the first three, a cluster's busiest line took 3.9 s of processor time for the pod. That machine was starved five to one, so the run has no p99.

## On a cluster

Full size on 32 cores, in single runs, with all four changes and the same session's cheaper broad steps. So the gains are not these changes' alone. No answer was against its label.

| | seed | the wave's p99, ms | a session earlier | unanswered |
|---|---|---|---|---|
| Pod | 15102 | 106 | Endless | 15, where it was 39,663 |
| Pod | 16842 | 1,400 | | 798. One verifier took 10.5 GiB |
| Plane | 15103 | 1,900 | 4,931 | 5,204 |
| Reboots | 15105 | 2,600 | 4,650 | 2,683 |
| Spine | 16841 | 44 | | 0 |
| Calm | 16843 | 10.3 | | 0 |

**Seed 15102 is the one that was profiled, and the fresh pod misses by far.** Nobody has traced that one, or found what holds its memory. Start there.

Two runs at a scale of 0.04 on two busy cores had a node killed, without the fourth change: a verifier in a lost plane, and the leader in a lost pod. None of 193 verdicts that were decided again was wrong.
`watch` trailed by 1.3 and 2.0 s at most. Their backlogs still had 575 and 41 changes 90 s after the wave.

## What lost

| | |
|---|---|
| A budget of wide steps a second | A default route that is rolled out would go by the trail on a calm day. So haste needs both a queue and a storm |
| Working out ways only when a chart is asked for | Each of 10,000 snapshots would do it again |
| Only ever narrowing ways | A returned plane would leave the charts poor for good |
| One wide mark in place of a long check of classes | Every narrow step inside it would then be searched whole |
| One mark for each dead action once its switch has 64 marks (`dead-sooner.patch`) | It took shard 12's plane from 11% to 4%, and did nothing for shard 4. It changes what broad steps search, and nobody measured that, so it isn't merged |

## Wrong guesses

- That the descent had made the pod endless, or that the backlog starved the line. It was one search in the wrong place.
- That re-proofs were the cost within a step. `relabel` was 1% of it. Deciding whether to do them was the rest.

## Not done

- **The plane still misses.** This seed's 10,358 ports fall within 0.3 s, so each may cost 29 µs, narrow changes included. What is left is spread over marks for small dead actions, ways, islands and copied pages.
- **A border that reboots** holds a line for 160 to 780 ms, since every class inside its default route is checked again. Most had that exit hidden by a route that goes in the same step. A rack's `clear` takes 10 to 20 ms, and a dozen come at once.
- **Memory.** In the traced runs the busiest verifier had 2.7 to 4.3 GiB, against about 2.0 on a calm day. Of those, only the reboots passed twice that, but see the pod of seed 16842. Nothing was done about it.
- A planted loop's time to `watch`, the p99 after a kill, and how long a backlog takes weren't measured at full size.
