# Measuring 0.7.0

[The manual](../docs/performance.md) has the results. This has how they were taken, every run, and the figures that they replace.

## The plan, and what it cost

There were 55 minutes of one 32-core machine, and a full-size run takes 30 to 60 s with its load. So we chose many short runs over a few long ones.
The seeds and the order were fixed before each turn, no row was run again for a better figure, and what didn't fit was left out. Each turn had a fresh machine.

**The figures are of two commits, and neither is quite the release.** The first turn ran 0b9fb18a. The others ran a50878ff, which has two more mends of the engine.
Three mends came later, and weren't timed: f04d36de in the proof, 4d72cae2 in the order and 074e304a in the proxy. "0.6.0" is 963d1b16.

Each row is `hopcheck bench SHAPE --seed SEED --seconds S --recheck 0 --patience-s 8 --json`, with the flags of its kind in `scripts/measure.sh`. The patience was 6 s for incidents, and 15 or 20 s for timed waves.
Waits are in ms, and three with slashes are the p50, the p99 and the longest. Cores are those of gateways, log nodes and verifiers. GiB is of all verifiers, so two copies.
No checked run had a wrong, `too_complex` or `unchecked` answer, a phantom or a miss, nor any `unknown` but those listed.

## Networks and incidents, on 0b9fb18a

| run | seed | s | load, s | p50 | p99 | longest | acknowledged, p99 | longest broad | cores | GiB | verdicts | unanswered | |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| larkspur | 71100 | 20 | 23.2 | 3.19 | 10.5 | 94.2 | 9.41 | 94.2 | 2.1, 3.17, 3.35 | 5.68 | 400025 | 0 | With `--roofline`, and decided again |
| acl-tiers | 71101 | 8 | 30.1 | 37.8 | 1815 | 1851 | 65.3 | 1840 | 1.77, 4.47, 12.3 | 7.13 | 160428 | 0 |  |
| firewalled | 71102 | 8 | 43 | 231 | 831 | 2988 | 304 | 2988 | 1.76, 4.07, 16.2 | 17.5 | 160084 | 0 |  |
| campus | 71103 | 8 | 43.1 | 5.1 | 99.4 | 368 | 29.5 | 339 | 1.95, 5.38, 7.87 | 39 | 159191 | 0 |  |
| backhaul | 71104 | 8 | 11.2 | 2.71 | 14.4 | 27 | 9.03 | 27 | 1.19, 2.87, 2.07 | 4.36 | 159433 | 0 |  |
| dragonfly | 71105 | 8 | 15.6 | 2575 | 3571 | endless | 118 | endless | 0.8, 1.96, 26.3 | 14.3 | 159727 | 42 |  |
| cdn | 71106 | 8 | 21.5 | 4.34 | 15.9 | 33 | 10.3 | 32.1 | 2.09, 3.91, 6.04 | 14 | 159477 | 0 |  |
| gpu-rails | 71107 | 8 | 29.7 | 3.88 | 21.1 | 579 | 16.2 | 579 | 1.92, 3.89, 6.16 | 8.45 | 159695 | 0 |  |
| anycast | 71108 | 8 | 22.4 | 3.32 | 11 | 51.4 | 9.76 | 41.8 | 1.98, 3.14, 3.77 | 6.47 | 159841 | 0 |  |
| isp | 71109 | 8 | 15.8 | 3.42 | 23.1 | 87.2 | 14.3 | 87.2 | 1.89, 3.29, 4.15 | 6.07 | 160099 | 0 |  |
| larkspur+rack | 71111 | 14 | 19.5 | 3.74 | 18.7 | 131 | 16.6 | 120 | 2.12, 3.34, 4.01 | 5.69 | 292484 | 0 | Its own: 4.48/14.2/215 |
| larkspur+spine | 71112 | 14 | 25.3 | 3.43 | 185 | 596 | 38.6 | 510 | 2.05, 3.41, 5.19 | 6.07 | 279836 | 0 | Its own: 358/695/710 |
| larkspur+bad-deploy | 71113 | 14 | 24.7 | 5.66 | 23.5 | 125 | 19.9 | 125 | 2.2, 3.38, 4.35 | 5.64 | 281537 | 0 | Its own: 8.43/30/76.4 |
| larkspur+cables | 71114 | 14 | 24.2 | 9.8 | 1389 | 1571 | 91.2 | 1444 | 2.09, 3.27, 9.4 | 6.48 | 280172 | 0 | Its own: 1135/1598/1598 |
| larkspur+nat | 71115 | 14 | 23.5 | 3.56 | 191 | 460 | 9.57 | 442 | 2.12, 3.49, 3.6 | 5.62 | 280080 | 0 | Its own: 461/461/461 |
| larkspur+leak | 71116 | 14 | 25.1 | endless | endless | endless | endless | endless | 1.52, 2.91, 4.52 | 6.42 | 66033 | 214123 | Its own: endless/endless/endless |
| larkspur+unmodelled | 71117 | 14 | 21.4 | 219 | 11415 | 13328 | 214 | 13328 | 0.96, 1.61, 20.3 | 9.59 | 268238 | 0 | Its own: 3.64/3.64/3.64. 11,302 more were `unknown` for that rule |
| larkspur+reboots | 71118 | 14 | 24.4 | 54 | 4172 | 9149 | 65.9 | 7487 | 1.55, 2.62, 17.9 | 7.68 | 280184 | 0 | Its own: 1467/9097/9185 |
| larkspur+bad-acl | 71119 | 14 | 22.3 | 1587 | endless | endless | endless | endless | 1.18, 2.17, 22 | 10 | 266788 | 14387 | Its own: endless/endless/endless |

The host was busy during the first four incidents: the machine's cores waited for it for 31 s in all during `rack` and `spine`, and for 104 s during `bad-deploy` and `cables`. For `nat` and `leak` it was 10 and 15 s, and otherwise 6 s at most.

From scratch, 1,000 verdicts of seed 71100 took 20 s, and all agreed. 101 were unsafe. Seven were safe and broad, and one unsafe and broad. None was given up.

| µs of CPU for a change, in that run | measured | floor |
|---|---|---|
| Gateways | 107 | 6.6 |
| The leader | 96 | 3.5 |
| Followers | 66 | 2.4 |
| Verifiers | 171 | 2.3 |
| All | 439 | 14.9 |

The wait's floor is from a probe that isn't in this repository. It has one sleeping thread for each role, real sockets and syncs, and does no work. At 20,000 a second its p50 and p99 were 0.92 and 1.36 ms on this machine, and 0.87 and 1.33 on the next.
The manual's other floors were computed before this round: 4 bytes a route, one pass over those for a broad change, 16 core-seconds for a load, 8 µs a change at the highest rate, and four cache misses for a narrow step. A timed wave's is its reports' delay.

## In turn with 0.6.0, on a50878ff

| run | seed | s | load, s | p50 | p99 | longest | acknowledged, p99 | longest broad | cores | GiB | verdicts | unanswered | |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| larkspur, 0.6.0 | 71001 | 8 | 20.6 | 2.92 | 8.13 | 51.1 | 6.37 | 51.1 | 2.02, 2.88, 3.06 | 3.64 | 160401 | 0 |  |
| larkspur | 71001 | 8 | 22.3 | 3.32 | 10.1 | 71.7 | 9.12 | 71.7 | 2.04, 2.96, 3.34 | 5.46 | 160401 | 0 |  |
| larkspur | 71001 | 8 | 22.8 | 3.87 | 12.2 | 75.7 | 10.6 | 75.7 | 2.09, 3.2, 3.59 | 5.49 | 160401 | 0 | The failed trial of priorities |
| larkspur, 0.6.0 | 71002 | 8 | 17.1 | 2.77 | 5.79 | 19.1 | 5.56 | 19.1 | 2, 2.99, 2.9 | 3.69 | 160496 | 0 |  |
| larkspur | 71002 | 8 | 20.9 | 3.1 | 8.09 | 71.3 | 7.53 | 71.3 | 1.98, 3.12, 2.92 | 5.45 | 160496 | 0 |  |
| larkspur | 71002 | 8 | 21.7 | 3.13 | 7.94 | 76.6 | 7.36 | 76.6 | 2.02, 3.08, 2.92 | 5.45 | 160496 | 0 | The failed trial of priorities |
| larkspur, 0.6.0 | 71003 | 8 | 16.5 | 2.85 | 6.37 | 19.8 | 6.06 | 18.6 | 1.98, 3.12, 2.83 | 3.69 | 159702 | 0 |  |
| larkspur | 71003 | 8 | 21 | 3.25 | 8.36 | 46.4 | 7.48 | 46.4 | 1.98, 2.98, 2.89 | 5.48 | 159702 | 0 |  |
| mesh, 0.6.0 | 71011 | 8 | 14.2 | 2.79 | 6.76 | 21.5 | 6.29 | 21.5 | 1.97, 2.88, 2.82 | 3.39 | 159797 | 0 |  |
| mesh | 71011 | 8 | 16.6 | 3.39 | 11.1 | 84 | 10.3 | 84 | 2.02, 3.23, 3.39 | 4.58 | 159797 | 0 |  |
| mesh, 0.6.0 | 71012 | 8 | 13.3 | 2.76 | 5.71 | 12.1 | 5.5 | 12.1 | 1.97, 2.83, 2.71 | 3.47 | 160245 | 0 |  |
| mesh | 71012 | 8 | 17.1 | 3.15 | 10.3 | 81.6 | 9.34 | 81.6 | 1.93, 3.15, 2.98 | 4.63 | 160245 | 0 |  |
| mesh, 0.6.0 | 71013 | 8 | 13.7 | 3.01 | 7.36 | 19.7 | 6.93 | 16.9 | 2, 2.84, 2.79 | 3.47 | 160387 | 0 |  |
| mesh | 71013 | 8 | 17.5 | 3.19 | 9.14 | 76.4 | 8.39 | 76.4 | 1.96, 2.93, 2.94 | 4.6 | 160387 | 0 |  |
| larkspur gated, 0.6.0 | 71021 | 8 | 17.9 | 5.39 | 42.5 | 72.3 | 42.5 | 60.1 | 1.77, 3.16, 4.05 | 3.7 | 160154 | 0 |  |
| larkspur gated | 71021 | 8 | 23.9 | 7 | 142 | 297 | 142 | 148 | 1.7, 3, 4.19 | 5.57 | 160154 | 0 |  |
| larkspur gated, 0.6.0 | 71022 | 8 | 17.3 | 5.8 | 72.8 | 148 | 72.9 | 125 | 1.8, 3.13, 4.33 | 3.7 | 160455 | 0 |  |
| larkspur gated | 71022 | 8 | 20.4 | 6.9 | 62.5 | 107 | 62.6 | 107 | 1.74, 3.07, 4.3 | 5.59 | 160455 | 0 |  |
| larkspur gated, 0.6.0 | 71023 | 8 | 17 | 5.97 | 64.7 | 127 | 64.8 | 81.7 | 1.8, 3.09, 4.23 | 3.69 | 159873 | 0 |  |
| larkspur gated | 71023 | 8 | 22.8 | 8.25 | 76.8 | 152 | 77 | 97.9 | 1.74, 3.01, 4.46 | 5.6 | 159873 | 0 |  |
| larkspur gated | 8822 | 15 | 23.5 | 6.94 | 75.1 | 131 | 75.2 | 131 | 1.72, 3.5, 4.35 | 5.78 | 300649 | 0 | A seed that was tuned to |
| mesh gated | 71051 | 8 | 17 | 6.14 | 29.8 | 77.3 | 30 | 52.6 | 1.72, 3.18, 3.94 | 4.7 | 160120 | 0 |  |
| larkspur timed, 0.6.0 | 71031 | 8 | 17.4 | 44.6 | 104 | endless | 82.6 | 606 | 2.72, 1.85, 3.19 | 4.05 | 160544 | 0 | 32 `unknown`; 212 of 243 faults `unsafe` |
| larkspur timed | 71031 | 8 | 23.8 | 42.2 | 237 | endless | 61.7 | 1025 | 2.84, 2.02, 5.19 | 6.23 | 160544 | 0 | The same. 32 late findings overdue, one by 865 ms: exit status 2 |
| larkspur timed, 0.6.0 | 71032 | 8 | 16.7 | 39.9 | 58.9 | 123 | 58 | 119 | 2.72, 1.89, 2.17 | 4.05 | 159423 | 0 | 240 of 240 |
| larkspur timed | 71032 | 8 | 21.1 | 40.7 | 61.3 | 172 | 58.8 | 150 | 2.75, 1.75, 3.06 | 6.04 | 159423 | 0 | The same |
| larkspur timed, 0.6.0 | 71033 | 8 | 20.2 | 40.6 | 60.5 | endless | 59.5 | 167 | 2.89, 2.02, 2.3 | 4.01 | 159983 | 0 | 5 `unknown`; 253 of 256 |
| larkspur timed | 71033 | 8 | 22.9 | 41.9 | 64.2 | endless | 59.8 | 225 | 2.9, 1.9, 4.52 | 6.13 | 159983 | 0 | The same. One late finding overdue, by 3,346 ms: exit status 2 |

The host was busier for the first seed of each kind: 9 to 20 s of waiting for each two or three rows, against under 2 s later. Those seeds gave the worst figures of 0.7.0.

The highest rate, in waves of 2 s. Each cell is a p99:

| seed | | 80,000 | 100,000 | 125,000 | 156,000 | 195,000 | 244,000 |
|---|---|---|---|---|---|---|---|
| 71041 | 0.6.0 | 13.3 | 14.5 | 17.2 | 23.2 | 36.9 | 126 |
| | 0.7.0 | 23.4 | 20.7 | 68.6 | 901 | | |
| 71042 | 0.6.0 | 14.5 | 15.3 | 28.6 | 22.7 | 155 | |
| | 0.7.0 | 185 | | | | | |

The last row's p50 was 13 ms, so it may have met one slow step, and not its limit. A sweep stops at its first miss.

## Failures, storms and draws, on a50878ff

| run | seed | s | load, s | p50 | p99 | longest | acknowledged, p99 | longest broad | cores | GiB | verdicts | unanswered | |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| larkspur, verifier killed | 71301 | 9 | 24 | 3.27 | 10.3 | 94.1 | 8.67 | 94.1 | 2.02, 3.25, 2.85 | 4.1 | 179643 | 0 | Worst second's p99 13.2; replicas back in 25.6 s |
| larkspur, leader killed | 71302 | 6 | 21.5 | 3.27 | 125 | 201 | 121 | 191 | 2.12, 2.33, 2.91 | 5.47 | 119628 | 0 |  |
| larkspur, four storms | 71303 |  | 21.4 | 3.01 | 248 | 732 | 215 | 487 | 2.16, 3.07, 4.78 | 6.07 | 1057925 | 0 | Drain 381/734/740; hot prefix 195/321/327; default route 3.77/22.9/57.7; ACL 3.31/82.3/117 |
| larkspur, before a restart | 71304 | 1 | 19.2 | 3.09 | 10.3 | 39.7 | 9.47 | 39.7 | 1.54, 2.78, 2.43 | 5.21 |  | 0 | Restart 9.88 s; audit 2.2 s, with 329 faults |
| and after it | 71304 | 1 |  | 2.96 | 11 | 35.7 | 10.1 | 35.7 | 1.56, 2.17, 2.6 | 5.28 | 40192 | 0 | The count is of both waves |
| larkspur, 300 engineers | 71305 | 10 | 19.1 |  |  |  |  |  |  |  |  |  | Ended at 75 s, load included. Not checked |
| larkspur, nodes frozen | 71306 | 20 | 18.8 | 1043 | 10678 | 11352 | 10630 | 11151 | 0.97, 1.64, 2.15 | 5.95 | 399308 | 0 | Recovered in 1.5 s |
| family | 71201 | 5 | 21.9 | endless | endless | endless | endless | endless | 0.43, 0.84, 29.6 | 20.5 | 13012 | 87272 |  |
| family timed | 71202 | 5 | 18.6 | 511 | 2733 | endless | 868 | 2701 | 2, 1.25, 11.9 | 6.98 |  |  | Ended at 55 s. Not checked |
| family gated | 71203 | 5 | 14.2 | 3396 | 7797 | endless | 7897 | endless | 0.57, 1.48, 19.1 | 5.35 | 99090 | 546 |  |
| family | 71204 | 5 | 15.7 | 4.12 | 139 | 3278 | 26.1 | 3278 | 1.28, 2.32, 9.76 | 7 | 99519 | 0 |  |

- **The engine,** `peer` 71307 for 3 s: 169,576 narrow changes a second, 0.23 cores for the wave, a longest step of 27.3 ms, and a load of 9.2 s and 0.61 GiB.
- **The proxy,** by its `wave` example, with 6,000 switches and 20,000 writes a second for 3 s: direct 1.9/5.6/10.4, observed 3.3/8.9/18.2, enforced 32.5/217/372.
  In the 12 s of warming up after the enforcing proxy started, 2,747 of 6,000 writes failed, the first because an earlier write "may still land". None failed afterwards.

## More failures, on 382711ff

One run each of full-size `larkspur`, by its name in `scripts/measure.sh`. Every answer agreed with its label. None was decided again from scratch. Waits are in ms.

| run | seed | p99 | longest | the worst second's p99 | |
|---|---|---|---|---|---|
| `pause-verifier` | 1598 | 48.6 | 209 | 186 | Replicas back in 4.3 s |
| `cut-verifier` | 29987 | 12.4 | 134 | 106 | In 4.4 s |
| `pause-leader` | 11907 | 95.4 | 202 | 176 | |
| `cut-leader` | 5033 | 107 | 203 | 186 | |
| `kill-gateway` | 24666 | 9.4 | 108 | 72.6 | |
| `pause-gateway` | 4702 | 13.3 | 182 | 153 | |
| `cut-gateway` | 26355 | 32.8 | 181 | 151 | |
| `overload` | 18849 | 811 | 945 | 840 | Recovered in 0.5 s |
| `cut-logs` | 23794 | 11192 | 11737 | 11622 | In 2 s |
| `freeze-gated` | 18263 | endless | endless | endless | It never recovered. The p50 was 5.8 s, and 15,940 had no answer 15 s after the last change |

## What the last mends cost

Full-size waves of 8 s, on fresh seeds, in turn. Answers were checked against their labels only, and none differed. The host was busier during d9c68f5d's runs, so this shows no loss, but no gain either.

| p99, ms | d9c68f5d | a89c360b |
|---|---|---|
| `wave` | 10.8, 11.9, 19.2 | 9.6, 10.5, 9.2 |
| `mesh` | 9.5, 10.0, 9.5 | 8.4, 9.5, 9.4 |
| `gate` | 54, 127, 63 | 33, 101, 35 |
| `timed` | 64, 64, 62 | 61, 61, 76 |

## What failed, and what was left out

- We meant to lower the priority of the pool's threads in two runs, to see whether they cause the slower acknowledgements. The script changed no thread, and that part hadn't been tried beforehand. So those are two more plain runs, and the question is open.
- The engineers' run got 75 s, which was too few. `bench` had printed nothing of the wave by then, so we don't know whether the wave itself suffered.
- We expected `leak` and `dragonfly` to pass or come near, from tuned seeds and the engine alone. The leak stalled the whole cluster. `dragonfly` had a p99 of 76 ms on seed 41, and of 3.6 s here.
- Planned, but out of time: `bad-default`, `pod`, `plane`, a third pair of sweeps, 0.6.0's gated `mesh`, draws 71205 and 71206, and a timed wave with one switch in ten gated. The baseline, e516666, wasn't run either.

## Earlier releases

This is what the manual said until 0.7.0, against the targets of its time. None of it is of this release.

### On one machine

`scripts/measure.sh OUT NAME` runs a row by its name. [Workloads](../docs/workloads.md) are at full size, and the wave has 20,000 changes a second, 20 of
them broad. The machine is an otherwise idle 32-core virtual machine, which runs the cluster (15 shards) and the switches too. Such machines differ
by up to two times. The code is b96b672, or e39e366 for the last three rows, on fresh seeds.

Each figure is one run, unless it lists three. Every answer that came matched its label. None was [decided again](../docs/performance.md#method) from scratch (`--recheck 0`).

| situation | name | target | measured | |
|---|---|---|---|---|
| The wave on `larkspur`, 20 s, seeds 4101 to 4103 | `wave` | p99 ≤ 10 ms, every broad change ≤ 100 ms | p99 6.8, **15.9** and 7.0 ms; longest 48 ms | **missed** in one of three |
| The same on 0.4.0, in alternating runs | | | p99 7.9, 16.7 and 7.3 ms; longest 55 ms | |
| The wave on `mesh`, 15 s | `mesh` | the same | p99 5.9 ms, longest 19 ms | met |
| Install times, late reports and stalls, 15 s | `timed` | p99 ≤ 100 ms from install; 90% of faults answered `unsafe`; no phantom or miss | 59 ms; 439 of 443; none | met |
| A verifier is killed | `kill-verifier` | worst second's p99 ≤ 100 ms; replicas back in 60 s | 7.7 ms; 17 s | met |
| The leader is killed | `kill-leader` | longest wait ≤ 500 ms | 182 ms | met |
| A drain of 380,000 changes | `storms` | all answered in 1 s | 684 ms | met |
| A default route, an ACL, and one prefix, on all switches | the same run | p99 ≤ 100 ms | 16, 18 and 93 ms; 73 ms for the wave beside them | met |
| The highest rate | `sweep` | 500,000 a second at p99 ≤ 100 ms | 238,000 | **missed** |
| Memory of one copy of the verifiers, after a wave | `wave` | ≤ 2 GiB | 1.8 to 1.9 GiB | met |
| Load the base; restart every node; audit | `restart` | 60 s; 30 s; 10 s | 16 to 19 s; 6.6 s; 6.1 s | met |
| The whole wave through the gate, 10 s | `gate` | p99 ≤ 25 ms | 31 ms | **missed** |
| A rack dies and returns; a bad ACL is rolled out and back | `rack`, `bad-acl` | the wave keeps p99 ≤ 100 ms | Neither 14 s wave had ended after 37 s | **missed** |
| All nodes are frozen for 10 s | `freeze-nodes` | waits back under 100 ms in 5 s | 0.75 s | met |
| A spine dies and returns | `spine` | the wave keeps p99 ≤ 100 ms | 4.9 s, and back to normal 2.5 s later | **missed** |
| The gateways are frozen for 1 s in a timed wave | `freeze-gateways` | waits back under 100 ms in 3.2 s | 8.5 s; no phantom or miss | **missed** |
| A timed wave with one change in ten gated, 10 s | `timed --if-safe --gate-one-in 10` | 99% get a verdict | All but 4 of 199,411 did. The p99 was 9.7 s, gated changes included | met, slowly |

Five log nodes in place of three cost two more followers, of about 0.5 cores and 250 MiB each, and 0.1 cores on the leader, at scale 0.05.

Storms are played on 11 threads. With `--threads 4`, more of the switches' own lateness counts.

#### The engine alone

`hopcheck bench peer --job engine --seconds 3 --recheck 0`, on one core, in turn with 0.4.0, on seeds 4101 to 4103. Times are each run's median.

| | target | measured | 0.4.0 | |
|---|---|---|---|---|
| Narrow changes a second | 195,000 | 379,000, 344,000 and 297,000 | 300,000, 388,000 and 309,000 | met |
| A safe default route | 0.6 ms | 0.009 to 0.014 ms | 0.009 to 0.016 ms | met |
| An overriding /0 | 25 ms | 2.5 to 2.9 ms | 2.5 to 3.0 ms | met |

### Any network

The target is a p99 of 100 ms on every one of 20 fresh draws of the family. It is **missed**.

On a cluster, `hopcheck scoreboard draws --cluster --seed 6001 --count 6 --seconds 5 --limit-s 65` ended all six draws at the limit, with no figure. Loading and a wave take
`larkspur` under half of that time. 0.4.0 has no such command, and its engine is the same.

One shard of 15 was also run by itself, on seeds 5001 to 5020, on a busy machine. It kept up with the wave on 1 of the 20. Eight needed from 1.8 to 18,000
cores, five were stuck in one change, and six hadn't loaded after 75 s. So the worst and the median draw both give no answer.
[The journal](summaries.md#on-fresh-draws) lists each, beside an engine that was tried in this one's place.

### On many machines

These runs were checked against labels. Their traffic went through user-space tunnels, which add 3 to 20 ms.

| situation | target | measured | |
|---|---|---|---|
| `larkspur` at scale 0.25, on 4, 8, 16 and 32 verifier machines of 2 cores, three or four runs each | 1 million a second, and 75% of linear | Best: 160,000, 320,000, 470,000 and 700,000, which is 55% of linear. Worst: 140,000, 280,000, 410,000 and none | **missed** |
| Five regions: 30,000 switches and 241 million rules, one run | p99 within 10 ms of a trickle's, at 100,000 a second | 211 to 585 ms, against 20 to 23 | **missed** |
| The leader is lost, with log nodes in three sites 30 ms apart | 750 ms | 454 to 553 ms | met |

The journal has the methods, for [the rate](one-order.md#the-rate) and [failover](log-outages.md).

### Last measured on an earlier release

These are single runs, on 0.4.0 unless a row says otherwise.

| situation | name | measured | |
|---|---|---|---|
| A verifier is paused; cut off | `pause-verifier`, `cut-verifier` | Worst second's p99 99 ms; 18 ms | met |
| The leader or a gateway is paused or cut off, or a gateway killed | `pause-leader` and so on | Longest wait 112 to 209 ms | met |
| The timed wave for 60 s, with a node killed | `timed-kill` | p99 69 to 82 ms; no phantom or miss; each late finding within 813 ms | met |
| Memory after 45 million changes | `churn` | 1.12 times the first figure | met |
| A million tenant routes in tunnels | `overlay` | p99 10 ms, longest broad 51 ms | met |
| 300 dry runs a second | `dry-runs` | The wave's p99 7.5 ms, and their own 8.0 ms | met |
| 10,000 intents | `intents` | p99 10 ms, longest broad 161 ms | **missed** |
| Other shapes | `many-vrfs`, `no-aggregates`, `ipv6-only` | p99 7.0 to 8.3 ms | met |
| Full Internet tables | `wan` | p99 201 and 285 ms | **missed** |
| Five regions' memory for each replica | `regions` | 1.64 times one region's, against 1.25 | **missed** |
| The timed wave with [the switches on 974 machines](thousand-machines.md), and two nodes killed, at e019e48 | | p99 2.5 s; no phantom or miss | **missed** |
| The engine against the baseline (e516666), on `peer` | `engine` | 17 times the narrow rate; broad changes 56 to 515 times as fast | |

![Wait against rate on larkspur, with 20 broad changes a second](wait-by-rate.svg)

The plot is of 0.4.0, on a faster machine. To draw it again:

```sh
hopcheck bench larkspur --job sweep --rate 163840 --seconds 3 --json | scripts/plot-sweep.sh > wait-by-rate.svg
```
