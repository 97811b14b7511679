# Late findings within their second

## The problem

At full size 7 of 12 late findings were overdue, and with a verifier killed the timed wave's p99 was 204 ms. [`rewind-costs`](../experiments/rewind-costs) with
`20 9517 1000 0` showed why: rewinds took 48.5 s of CPU in all shards, where judging took 14.6, and up to 1.6 s at a time in one shard. That shard had the four hottest prefixes.

Times from the experiment are single runs of CPU time. Builds shared the machine, and the time for judging, which nothing here alters, moved between 13 and 18 s.

## The cost of a rewind

| change | in all shards | slowest shard: p90, longest |
|---|---|---|
| Before | 48.5 s | 1,040, 1,640 ms |
| Steps that are passed over are applied one change at a time | 40.4 s | 838, 1,424 ms |
| Recent steps stay decoded, and a plain route isn't read to be picked. A prefix that is asked about often is searched downstream | 35.2 s | 474, 1,098 ms |
| [A search from both ends](../experiments/rewind-costs/both-ends.patch). Dropped | 38.8 s | 508, 1,386 ms |
| A second look at a suspicion follows the first one's leads | 28.4 s | 298, 917 ms |

- **Merging the passed steps into one was the largest cost**, though it was meant as a saving. In one step, each changed switch is looked at for the
  addresses of all the others, so a single default route among them made every narrow filter and group broad. 212 steps took 74 ms.
- **I guessed wrong about the search.** I took the cost to be the 400 switches that it crosses. It is in looking up the actions of a few hot switches, some
  10,000 for each rewind, which a search from either end needs.
- **The charts' ranks**, which the last entry proposed, weren't tried. They can't vouch for the versions that the steps write, which are a third of those actions.
- **Planning on several threads** wasn't built either. The tables keep a cache that isn't shared safely, and half of the time is in moving the engine.

**A rewind of 43 s** showed on seed 31828. A rack lost all its uplinks, which is a black hole at the first host tried. Judged again for a few hundred addresses, the
hosts that were tried lay outside them, and the exact core went through the prefixes one by one: 17 s, for a kind that had been reported long before. Such kinds
are no longer sought, and only hosts in the scope are tried. With `outage 48 31828 1000 0`, the first of those took rewinds from 103 to 57 s.

## Suspicions

Nearly every late finding confirms a suspicion. Each was judged again whenever any of some 60 stale switches caught up, at up to 100 ms a time.
On seed 9518 a hot prefix's rack stalled, and ten suspicions took a second of every rewind. `bench larkspur --timed --seconds 20 --seed 9518`, one run each:

| version | overdue, of 11 |
|---|---|
| Before | 10 |
| With the table above | 8, twice |
| A suspicion waits for the stale switches on its paths, or those that deliver its header. A rewind for suspicions alone goes before a dear one | 9, 9 and 0 |
| Suspicions have a lane of their own, and wait for those switches from their verdict on | 0 |

Taking turns in one lane failed: the rack came back just after the suspicions' turn, and they shared a rewind of 2.1 s with its 2,329 reports.
The run with none overdue was the one in which the hot shard had been split in time.

The lane goes to the replica that judges if the other has been rewinding for 200 ms. At first wide suspicions and searches did too, and on seed 23101 both replicas of
every shard were then busy at once: the p99 was 162 ms. Wide ones now stay in the main lane, and a search moves only behind a rewind of a second.

**The lane doesn't speed up a fault that no verdict suspected**, such as a brief loop whose second half is reported late. The wave has next to none, so
`bench` wouldn't show them overdue. They wait for the rewind under way and then for their own. In three runs of 20 s, 6 of about 250 rewinds took
0.96 to 1.2 s, all in a hot shard that had yet to be split, and the rest at most 0.7 s.

Rewinds now count as a shard's load, so such a shard is split after 6 to 9 s, and the parts take over 5 to 10 s later. A split used to make every shard rewind again.

## A lone replica

In slices, a lone replica's rewinds diverge: the experiment's `sliced` run had one of 29 s. So verdicts paid for pauses, and findings came late all the same.
[Waiting for the second replica](rewind-costs.md#a-lone-replica) had lost before, but on a starved machine and with dearer rewinds. Now only late reports and close
steps wait, and suspicions go on. After 24 s without a partner, catching up took 1 to 1.7 s in most shards and 6.6 s in the hottest.

On a second machine, b915a56 and 9bc9338 ran in turn, with `--timed --recheck 0`. 9bc9338 has the first table, the splits and this, but not the lane. None had a phantom or a miss.

| flags | seed | p99 before, after | overdue before, after | longest from a stalled report |
|---|---|---|---|---|
| `--seconds 20` | 9517 | 131, 66 ms | 10, 0 of 12 | 6.2, 0.9 s |
| | 9518 | 60, 86 ms | 10, 8 of 11 | |
| | 9519 | 60, 60 ms | 1, 0 of 1 | |
| `--seconds 60 --kill verifier` | 7915 | 230, 95 ms | 9, 4 of 12 | 11, 8.9 s |
| | 7916 | 162, 66 ms | 2, 16 of 28 | 2.4, 28 s |
| | 7917 | 87, 80 ms | 18, 12 of 22 | 12, 9.9 s |

The price is in the fifth row: during an outage, a fault that no verdict suspected can wait until the replica is back.

## Three misses

[A reader found them](promise-check.md#after-rewinds-were-narrowed-and-put-off), after thousands of random traces hadn't.

- **Stamps stopped while reviews were put off.** They now go on until the last review ends. A shorter wait for the replica would have left the same race for any slow rewind.
- **A step's reach was fixed by the rewrites at its position.** If any step of a rewind was recorded beside a rewrite, all now count for every address.
- **Only a suspicion's first witness was tried.** Searching at every look would bring back the whole-shard rewinds above, at 200 ms more each. So it is done at every look only
  while the way back is under 2,000 steps. In a wave it is done after 6 s, at each doubling of that, and as the window ends. Such a finding is then late, but not lost.

[A second reader found three more](promise-check.md), each of which needs shards that answer late. The simulated service's shards had always answered at once, and can now be away.
