# What rewinds cost, and a stall that wasn't the failover's

`bench larkspur --timed --seconds 15 --kill leader --seed 271` had a p99 of 12 to 16 s, and once a fault had no late finding.
Late findings took up to 4 s, and with a verifier killed the p99 was 1.2 s. The figures here are from
[`rewind-costs`](../experiments/rewind-costs), which plays a full-size wave on a simulated clock and gives each shard's CPU time,
unless they name `bench`. Builds shared the machine throughout, so CPU times are up to twice a quiet machine's.

## The stall

I expected a backlog of late reports. But the same seed for 10 s had a p99 of 188 ms, and the new leader had only 300 late
reports. A log of every slow step and review showed two steps that are slow with no failover too:

| at | step | took | cause |
|---|---|---|---|
| 6.0 s | A rack's default route comes back beside a standing loss | 4 to 7 s in five shards | To show that the loss wasn't new, a sketch tried every switch's entries in turn, up to the rack's own pod. Each one that it passed set apart the hosts with a route there: 2,000 to 7,500 in a shard |
| 10.5 s | A step beside a standing fault | 15 s in one shard | That of [the 17 s step](charts.md#a-step-of-17-seconds) |

The first now tries the switches beside the changed one first, and takes under 100 ms. Three things had made both worse. After a second
the other replica went back for the same step, so the shard stopped. A rewind then judged the second step again, for 18 s. And
no finding is published past a verdict that isn't stored. So the missing finding was **late, not lost**: that rewind ended 18 s
after the last answer, and `bench` read `watch` after 2 s. It now waits for the reviews, and says how long they took.

## Rewinds

Over 8 s of seed 271, judging took 4.2 s in all shards.

| version | in rewinds | slowest shard: p50, p90, longest |
|---|---|---|
| before | 11.7 s | 27, 153, 661 ms |
| detours; prefixes with too many routes are counted before they are copied | 5.5 s | 11, 100, 343 ms |

Charts were only a quarter of the cost, where I had guessed most. Marking the leaves that a port or group changes was a fifth,
and planning over a third. The options for the first two:

- **A second, small engine for the rewind's scope.** It would need every switch's filters and doors. Not built.
- **Don't take back the broad steps that are inert.** A witness has to be true of its whole cut, and over seconds few are provably
  inert. Not built.
- **A detour.** The tables go back as before, but other addresses' charts and digests aren't touched, since they are true again at the
  end. No chart is drawn on the way, and digests made on the way are dropped. Without those two rules the test against the exact
  core fails within 300 seeds. With them it passed 20,000.

What is left is mostly a broad step that is seconds late. Every step that overtook it is asked whether its packets can come to
that switch, for each rack's prefix. Over 15 s:

| version | in rewinds | longest |
|---|---|---|
| detours | 20.3 s | 866 ms |
| skip the search for cycles unless two switches are sent the prefix. Dropped | 18.7 s | 910 ms |
| search upstream from the late switch first | 18.1 s | 708 ms |

Both gains are near the noise. Next to try: answer from the charts' ranks, which already say who can reach whom.

## Searches

When an alarm's first witnesses are doubtful, a shard looks for others. That was meant to take tens of milliseconds, and took 200 to
430, because a broad step with one faulty address had 1,024 sound classes tried in vain. After 25 ms it was put to the second replica too, so
both stopped. It now covers only what the charts don't clear (at most 55 ms on `mesh`), and goes to the replica that rewinds.

Keeping it there whatever happened was wrong: with clocks far apart, a verdict waited 19 s behind a rewind. Giving it to the other
after 500 ms was wrong too, on a starved machine, where the search itself took that long. It moves only if a rewind is ahead of it.

## A lone replica

With a verifier dead, a rewind holds up its shard. It can't stop halfway, as the tables are in the past. Slices by address
wouldn't do either: the hottest prefix alone takes 350 ms. So I [built](../experiments/spare-lone-replica) a rule that a rewind of a thousand
steps or more waits for the second replica, for 15 s at most. These are `bench --timed --kill verifier`, one run each:

| | machine's load | seed | p99 | replicas back | reviews ended after the last answer |
|---|---|---|---|---|---|
| rewind at once | 65 | 4029 | 156 ms | 9.8 s | at once |
| rewind at once, with slow searches still | 90 | 271 | 4.2 s | 18.5 s | at once |
| spare the lone replica | 140 | 4029 | 812 ms | 29.4 s | **not within 60 s**, so four faults counted as missed |

The loads differ too much to compare the waits. But the last column decided it: a held rewind becomes a huge one, and its cost grows
faster than its size. With half of the switches silent for 7 s, 73,000 late reports took 14 s in the slowest shard. A quarter of that is each late step's
look through all the others. Shards were also merged during that run, which starts a rewind again. The rule is worth another try
once late steps are indexed by address, and a rewind's size is capped. [Rewinds pause now](rewinds-in-slices.md).

## Clocks 100 ms apart

Each change then has 4,000 close ones. Over 4 s of seed 4029, rewinds took 66 s in all shards, and 40 s once each set of rivals had a
detour of its own. The slowest shard still needs about twice real time. A third is the exact core following a finding through the
close steps, from every entry. About 3,500 of 80,000 changes met a limit on orders.

The check against the truth had never ended at this setting. It followed each unreported fault through hundreds of states, one at a time.
Trying the last state first takes it from minutes to 7 s: of 136 faults, 7 were too brief, and there was no phantom or miss.

## A clock that steps back

Played against a real cluster, it made other switches wait 56 to 62 ms, where 13 is usual. Each of its changes counted as progress up to the
present, so it was waited for again each time. The scripted test had only one such change.

## On the cluster

`hopcheck bench larkspur --timed --recheck 0`, one run each, with all of the above unless a row says otherwise. None had a phantom or a
miss. Builds ran beside them, so each has the load of the 32-core machine. Above about 90 it was starved, as the acknowledgements show.

| flags | seed | load | verdict p50 / p99 | acknowledged p99 | faults answered `unsafe` | longest to a late finding, or the reviews' end |
|---|---|---|---|---|---|---|
| `--seconds 20`, with only the first detours | 4029 | 37 | 38 / 62 ms | 59 ms | 601 of 602 | 337 ms |
| `--seconds 30` | 4029 | 36 | 45 / 86 ms | 79 ms | 895 of 897 | 351 ms |
| the same | 4029 | 124 | 142 / 1,384 ms | 561 ms | 875 of 897 | 8.3 s after the last answer |
| `--seconds 15 --kill leader` | 271 | 46 | 44 / 155 ms | 153 ms | 461 of 464 | |
| the same | 271 | 104 | 66 / 255 ms | 234 ms | 461 of 464 | |
| the same, with slow searches still | 271 | 122 | 1.6 / 7.6 s | 750 ms | 449 of 464 | 10.2 s after the last answer |
| `--seconds 15 --kill gateway` | 272 | 30 | 38 / 57 ms | 57 ms | 453 of 457 | 156 ms |
| the same, with slow searches still | 272 | 95 | 74 / 521 ms | 230 ms | 448 of 457 | 1.2 s |
| `--seconds 20 --kill verifier` | 4029 | 37 | 38 / 1,127 ms | 64 ms | 601 of 602 | 289 ms |
| `--seconds 10 --clock-error-us 50000` | 4029 | 131 | 1.1 / 8.0 s | 1.2 s | 273 of 311, and 22 too brief | 19.7 s after the last answer |

With the leader killed, the election alone is over 1% of so short a wave. **With a verifier killed, the wait is no better than before.** That
run's slow second wasn't traced: a rewind on a lone replica is the likely cause. An overloaded cluster still makes its own reports late,
and so its rewinds long.
