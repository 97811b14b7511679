# Three stalls on a change's path

**Invariant:** no report waits for a walk, and the leader's work for a message doesn't grow with the number of sources or of pending changes.

A model's probe of 0.8.0 had found all three. Full-size figures are single runs of `larkspur` on 32 quiet cores, and 0.8.0's are that probe's, on other seeds. So they aren't alternating runs.

## A plain wave after a gated one

95% of it had no answer. A report that overwrites a pending change denies all later ones that overlap it, and each such report went through them all again.
Now the table indexes those that have no setback, so each is denied once. A unit test takes 300,000 pending changes of seven prefixes through as many reports. It wasn't run on a cluster.

The index could have been built at the first setback, which would cost a gated wave nothing. But that would stall the leader for up to a million changes.

## The scan of all sources

Nearly every message moves the slowest source, and the leader then scanned them all, twice. That was 63% of its thread.

| option | outcome |
|---|---|
| Scan once a millisecond | The probe's patch: a p99 of 88 ms at 50,000 a second. It delays every change by up to that, and leaves the gate's own scan |
| One ordered set of all sources | On paper: a removal and an insertion for each of 300,000 progress reports a second |
| **A tree of minimums, with the stale sources set apart** | Kept. Most reports alter one or two nodes. Only a crowd that is behind is still looked at by a timer |

| timed wave of 6 s, p99 | 0.8.0 | now |
|---|---|---|
| 50,000 a second | 1,078 ms | 77 ms, with no phantom, miss or overdue finding |
| 80,000 | 5,124 ms | 510 ms, of which 200 are before the acknowledgement. The run was ended before its check |

With a tenth gated, the leader's hottest function was then another scan, of all submissions with halted lines. Now only those are looked at whose waits have changed. That wasn't measured by itself.

## Walks for stalled switches

With one switch in ten gated, walks held shards' own threads, and their rounds' reservations held all timed reports. [An earlier try](off-the-line.md#the-gate-two-wrong-guesses) moved them to the pool and was
worse, since the reservations stayed. So now a walk is in the pool **and** has no reservation. In a network of over 500 switches, a candidate that a report gets in the way of loses its turn.

`gate_waits larkspur 0.3 5102 4`, whose clock counts CPU time:

| | the ungated p99 | reserved | the pools' CPU |
|---|---|---|---|
| Nothing gated | 50 ms | 0 | 8 s |
| A tenth gated, as in 0.8.0 | 353 ms | 1,046 ms | 10 s |
| In the pool, with no reservation | 51 ms | 6 ms | 70 s |

I had guessed that the ration would still bound the cost. It didn't: it counts how long a walk is in the line, and a shard can't stop one that is given up. On a snapshot it also compiles the ACLs afresh.
At full size the pools took 230 s for a wave of 8 s, and the ungated p99 was 533 ms. So a large network now walks one candidate at a time unless walks are quick, and rests longer after each that is given up.

At full size, for 14 s, ungated changes then had a median of 44 ms, a p90 of 62 and **a p99 of 292, which misses the 100**. Verifiers took 5.8 cores. Gated changes took 4.9 s at the median, which is the stalls' own length.
That tail wasn't traced. My guess is the reservations when a long stall ends, and thousands of candidates go at once: the longest in `gate_waits` was 87 ms, for 494 of them.

## The first day

`bench --job day` didn't end within 170 s at full size, for a wave of 30 s, and kept 30 cores busy. Nor did it end without engineers, nor did a wave with only dry runs and watchers added.
Dry runs had no ration, so 300 a second were each walked for some 50 stalled switches. They now take turns as gated changes do. So beside stalls they take seconds, where the goal is one.

| scale 0.03, 2,000 timed changes and 100 dry runs a second, one run each on four busy cores | the wave's p99 | dry runs' median | verifiers' cores |
|---|---|---|---|
| Each dry run is walked | 21.6 s | 21 s | 1.7 |
| They take turns | 96 ms | 6 s | 0.35 |

The full-size day wasn't run again. A small one (scale 0.003, 300 changes a second, no engineers, the same cores) ends with no answer missing, but far from its goals:
ungated changes had a p99 of 4.4 s, and gated ones a median of 25 s. Its pod's page wasn't seen within the run. A lost rack's was, after 6.2 s.

## What is left

- Trace the ungated tail, as above. If it is those reservations, admit a released backlog in smaller rounds.
- Walks must get cheap for a gated change or a dry run to wait only for the stalls that it depends on. Half their time is in making sets, and `first_met` could stop at the first stalled switch that all headers reach.
- The day has no check for phantoms or misses, since a gated change has no true time. Its pager knows a page by the eight destinations that an alert shows, so find out whether the pod's was late or only unrecognised.
- A gated wave pays for the new index. That wasn't measured.
