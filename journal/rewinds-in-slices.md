# Rewinds that pause

## The problem

With a verifier killed, `bench larkspur --timed --seconds 20 --seed 23101` had a p99 of 2.2 s. [`rewind-costs`](../experiments/rewind-costs) confirmed the cause.
With that seed, the busiest shard has rewinds of 0.96, 1.2 and 0.5 s in a row, from 5.5 s on. The verifier dies at 6.7 s, and a lone replica judges nothing meanwhile.

The times here are that experiment's, in CPU time. Builds kept the 32-core machine at a load of 50 to 250 throughout, so they are up to twice a quiet machine's.

## The options

| option | outcome |
|---|---|
| A copy of the engine on another thread | Not built. Its charts must be drawn first, which is most of a rebuild, and it doubles the memory of a shard with one replica |
| Leave it to the replica that is being rebuilt | [It lost before](rewind-costs.md#a-lone-replica): the rewind grows while it waits |
| Return to the present between two of the rewind's steps, and go back afterwards | Built |

I had thought that a rewind can't stop halfway. It can, at the price of the way there and back, since each step's job stands alone. To keep
that way short, the addresses are cut into pieces, each treated as a shard. Every piece still takes back every broad step, so pieces cost time:

| 8 s of seed 23101 | in all shards | longest rewind | longest hold on a shard | holds, past their first 40 ms |
|---|---|---|---|---|
| no pauses, pieces of 1,024 steps | 11.5 s | 1.1 s | 1,118 ms | 7.3 s |
| pauses, 2,048 | 17.9 s | 1.8 s | 111 ms | 2.8 s |
| pauses, 512 | 18.9 s | 2.0 s | 88 ms | 0.4 s |

So a replica that judges alone takes pieces of 512, and pauses after 8 ms. One with a partner takes 8,192, and pauses only when it is given
something to judge, or many feeds wait.

## Surprises

- **Pieces made some broad steps take 0.4 to 36 s.** A narrowed scope is widened to a prefix, and in the classes outside it no header can settle
  a suspicion, so each went to the exact core in vain. They are skipped now.
- **Finding a region's inner routes lazily was slower.** Its new limit left the hottest prefixes without a shared region. It was taken back.
- **Leaving out the operations that cancel** on the way back was meant to spare most broad steps. The way back's share of the time didn't fall, as
  a job usually lies between a step and its reverse. It was kept for the pauses, which go all the way at once.

## Resting

After a slice of over 25 ms, a lone replica [rested](../experiments/spare-lone-replica) for 40 times the excess, or until its partner was back. In one run on a starved machine,
the p99 was still 1.3 s, and late findings took 10 to 15 s. Without it, on another such run, they were 0.5 s and 2 to 4 s. The runs differ in load and shards, so
only the late findings decided it: a rewind that waits has further back to go, so its slices grow and it rests again.

## Clocks 100 ms apart

Over 3 s of seed 4029:

| version | in all shards | longest rewind | changes not tried in every order |
|---|---|---|---|
| before | 28 s | 5.7 s | 2,225, and more that weren't counted |
| [the rivals below first](crowds.md), with a generous budget for each set | 50 s | 6.7 s | 65 |
| a budget for each change, and no cell for inert rivals | 37 s | 3.8 s | 85 |

A quarter of what is left is planning, mostly asking where each prefix's packets can go. Another quarter follows brief faults through their close changes, at a walk
over the network for each state. Those walks have since been put under the budget too. Next to try: answer reachability from the charts' ranks, and
split a rewind's pieces between both replicas.

## On the cluster

`hopcheck bench larkspur --timed --seed 23101 --recheck 0`, one run each. None had a phantom or a miss. Every run shared the machine with builds, as the
acknowledgements show, so **the target of 100 ms with a verifier killed hasn't been shown**. The last column counts from the stalled report.

| version | flags | load | verdict p50 / p99 | acknowledged p99 | late findings: median, longest |
|---|---|---|---|---|---|
| before | `--seconds 20 --kill verifier` | 156 | 54 / 7,916 ms | 4,843 ms | 5.4, 5.4 s |
| pauses | the same | 142 | 572 / 3,628 ms | 805 ms | 17, 27 s |
| pauses | the same | 65 | 66 / 262 ms | 108 ms | 1.8, 4.3 s |
| pauses | `--seconds 15 --kill verifier`, on 14 cores and 7 shards | 125 | 100 / 300 ms | 138 ms | 9.4, 19 s |
| pauses | `--seconds 12` | 30 | 39 / 99 ms | 79 ms | 2.1, 2.2 s |

On a starved machine many more reports are late, and a lone replica's rewinds fall far behind. In the last run 8 of 14 late findings were overdue, which
`bench` now counts as wrong. That wasn't traced. This seed has rewinds of over a second in any case, and a replica with a partner may pause too often for its large pieces.

## On a quiet machine

It did pause too often. A replica with a partner paused for every question, for every 192 feeds, and whenever its partner had been slow for 10 ms. Each pause
of a large piece is a way back and forth over seconds of history, and a rewind that waits has further to go. It now pauses only for steps to judge, which it is given only
if its partner is 100 ms behind, or after 0.7 s. A search that waits behind a rewind goes to the partner after half a second, as before the pauses.

| `--timed`, one run each | p99 | late findings: median, longest | overdue |
|---|---|---|---|
| `--seconds 20 --seed 9517`, pausing often | 69 ms | 5.9, 6.9 s | 10 of 12 |
| The same, pausing seldom | 63 ms | 1.4, 2.7 s | 7 of 12 |
| `--seconds 30 --seed 12848 --kill verifier`, pausing often | 681 ms | 11, 12 s | an outage |

The build without any pauses wasn't run on these seeds, so it isn't known how much of the 2.7 s is theirs. [Late findings within their second](late-findings-on-time.md) goes on from here.

## An edit among close changes

A window of close changes ended at any edit or new intents, since the engine's moves between cuts only write tables. The change that ended a brief loop could then be out of sight, and the loop was
reported as lasting. The promise check met that once, with an edit inside a gap of a millisecond. No random trace has edits.

| option | outcome |
|---|---|
| Call every such step unchecked, and report nothing | It would drop real findings whenever an edit is near |
| Move across the edit as well | Exact, but each move would drop all charts |
| Apply the later changes on the network as it is, only to see whether the finding ends | Built first. A rival beyond the edit made the step `unchecked`, and the promise check showed that this still misses faults: 1 of 14 runs had one |
| **Pass over the edit in both directions, on the network as it is** | Kept. The edit is within the clock error of those changes too, so the clocks allow such a cut. Only a change that is part of an edit, or may need its new VRF, is still `unchecked` |
