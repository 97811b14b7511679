# Timed waves on the new engine

At 20,000 changes a second, a timed wave waits as long as it did in 0.6.0. **At 50,000 it is worse than 0.6.0,** and the target of 750,000 is far off.

## On a cluster

Full-size `larkspur` with `--timed --recheck 0`, on 32 idle cores, with 20 broad changes a second. Each row is one run of 10 s, or 8 s at 80,000. "Now" has every change below.
No run had a wrong answer, a phantom, a miss or an `unchecked` change. Cores are averages until the last stalled report.

| a second, seed | | p50, p99 in ms | acknowledged, p99 | verifiers' cores | late findings overdue | reviews ended, after the last answer |
|---|---|---|---|---|---|---|
| 20,000, 9711 | 0.6.0 | 41.5, 63.9 | 62.0 | 3.4 | 0 of 7 | 0.1 s |
| | now | 42.0, 63.7 | 60.3 | 5.2 | 0 of 7 | 0 s |
| 20,000, 9712 | 0.6.0, while the host was busy | 46.5, 135 | 122 | 4.2 | 0 of 2 | 0 s |
| | now | 43.1, 67.0 | 62.9 | 5.2 | 0 of 2 | 0.9 s |
| 50,000, 9713 | 0.6.0 | 50, 702 | 669 | 6.8 | 0 of 1 | 0 s |
| | now | 68, 1,405 | 1,338 | 12.1 | 1 of 1, by 10.8 s | 4.3 s |
| 80,000, 9713 | now | 6,144, 9,017 | 6,708 | 11.2 | 1 of 1, by 3.6 s | 27 s |

## Eight milliseconds

Before, on seed 9701, the p50 was 47 ms against 0.6.0's 39, all of it before the acknowledgement. The work on clocks was the first suspect, but by reading it adds no wait to a steady wave.

Every change waits for the slowest switch's progress report. Those come as 300,000 datagrams a second, which [counted towards a gateway's rounds](gateways-in-rounds.md#at-the-usual-rate)
and so brought rounds of about 3 ms. A report could also miss its round by the gateway's own millisecond of gathering, and the answer waited for another. Three things changed, and were measured only together:

- Datagrams bring no rounds.
- In rounds, reports aren't gathered a second time.
- `replay`, and so `bench`, sends in bursts only above 20,000 a second. That is the load generator's own millisecond, which 0.6.0's didn't have. It is no gain of the service.

## Rewinds

`crates/rewind/examples/review_cost` plays the full-size wave against chosen shards. Most shards spend about as much on rewinds as on judging, some 30 µs a step.
The shard with the busiest prefix spends four to six times as much. Up to eight changes to that prefix are close to each other, a few of its hosts are always faulty,
and each order of those changes was judged, at up to several milliseconds each.

The first two changes were made earlier, and their figures weren't kept:

- A timed filter goes only to the shards in which it can match. Filters had been half of all that shards were sent.
- A route that keeps its ports is idle. One that meets a fault is idle outside that fault's prefix, and a deny at an edge port bears on no other change.

The rest is in µs of rewinds for each step of shard 11, seed 7, in single runs on a loaded machine. Only pairs compare, and under a tenth means little.

| change | 50,000 a second, 6 s | 100,000, 4 s | `unchecked` at 100,000 |
|---|---|---|---|
| Orders are tried only for the hosts for which the step isn't inert | 159 to 155 | 196 to 170, not side by side | 176 to 176 |
| A route that keeps its next hops is inert, whatever lies beyond it | 106 to 86, not side by side | 173 to 134 | 176 to 124 |
| Both, on a later engine | 97 to 92, on shard 2 of seed 9713 | 168 to 110 | 178 to 124 |
| **Lost:** an exact walk shows the step idle before any order is tried ([patch](../experiments/walk-before-orders)) | | 170 to 436 | 176 to 66 |

The walk settled 56% of the cases, but took 1.4 ms, where judging took 0.5 ms on average. I had gone by the slowest jobs, and not by the 16,000 quick ones.

No test noticed when the first change was made to skip those hosts altogether. `crowds::no_fault_of_a_host_is_missed_…` now does, and catches two other planted bugs.
On 11,400 more seeds it has no miss and no phantom, and as many late findings with the two changes as without.

## What is left

- **At 50,000 a second and above, the wait comes before the acknowledgement,** as in 0.6.0, and I didn't find why. On four overloaded cores the leader's thread took 15 to 17 µs a change,
  where [its rig](leader-cost.md) takes 2, and that would bound the rate near 60,000. Half of it was `memmove` in one profile, but two more were flat. Look at each thread's CPU at full size first.
- **The busiest shard's rewinds need one core or more at 50,000 a second, and have one.** A pass waits for every shard, and the next waits for it. Its jobs could run side by side, each on a snapshot.
- **Why the late findings were overdue** wasn't traced. By reading, a narrow suspicion is handed to the main lane after half a second, for a search, and the quick lane can't touch it until that pass ends.
- A replica that stood by for a slow step doesn't learn where it was idle. Pretending that of every slow step raised rewinds' cost by a tenth to a quarter.
- Changes at two racks bear on each other only through the findings `at` and `dead end`, by reading. Trying their orders for black holes alone would spare the dearest searches.
