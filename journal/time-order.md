# Order first, or judge on arrival

Reports take up to 30 ms, and 20 times a second some switch stalls. Either the leader holds timed changes until every
source has got past them, or it places them at once and makes only alarms wait. Both were built. The second is a patch,
in `experiments/judge-on-arrival`.

## On the cluster

`hopcheck bench larkspur --timed --broad 0 --seconds 20` at full size, one run each on a quiet 32-core machine, at
9790dc7. Waits count from the install, outside stalls.

| | acknowledged p50 / p99 | verdict p50 / p99 | verifiers' cores |
|---|---|---|---|
| no times, for reference | 3.5 / 9.8 ms | 4.4 / 265 ms | 7.8 |
| order first | 61 / 96 ms | 789 / 2,022 ms | 8.7 |
| judge on arrival | 61 / 148 ms | 2,269 / 5,404 ms | 10.4 |
| order first, the leader killed | 59 / 169 ms | 825 / 1,639 ms | 9.3 |
| order first, clocks ±50 ms and the setting to match | 103 / 158 ms | 191 / 2,092 ms | 9.6 |

**The target of 100 ms was missed.** At that commit the engine was close to its limit on this wave even without times
(first row), so reviews turned into a queue. With broad changes it kept up with no timed wave at all. The four threads that
played the switches were at 3.5 to 4.3 cores, which inflates the acknowledgements: judging on arrival should have had 15 ms
there. These runs were cut off before their check against the true order, so they say nothing of phantoms or misses.

## On a simulated clock

`HOPCHECK_WAVE=0.001,4000,3,ERROR cargo test -p hopcheck-truth wave -- --nocapture`: 381 switches and 12,034 changes, with as
large a share stalled as at full size. Waits leave out the log and the shards' work. CPU is a test build's, on a busy machine.

| | wait p50 / p99 | cuts out of time order | faults answered `unsafe` | judging, weighing, rewinding | phantoms, missed |
|---|---|---|---|---|---|
| order first | 32 / 45 ms | 175 | 28 of 28 | 399, 43, 43 ms | 0, 0 |
| judge on arrival | 19 / 30 ms | 10,948 | 26 of 28 | 391, 60, 646 ms | 0, 0 |
| order first, clocks ±50 ms | 80 / 128 ms | 174 | 26 of 28 | 369, 56, 84 ms | 0, 0 (2 too brief) |
| plain arrival order, no doubts | | | | | 3, 1 |

A wave ten times as long, on 1,138 switches, didn't get through its from-scratch checks in the two minutes that it was given.

## The choice

Order first. Judging on arrival saves 15 ms, but puts 91% of the cuts out of time order. The shards then rewind all the time,
which more than doubles their work, more alarms become `unknown`, and positions no longer name states that existed.

## Smaller decisions

- **Marks aren't merged.** A gateway forwards each switch's own report, which names the last `seq` that it covers. Such a
  report is true whenever it arrives, so failover needs no care, and the leader knows exactly who is stale.
- **The wait for a time starts when that time is first heard of.** Measured against a clock, every report is overdue after
  a failover, and the whole backlog would be placed unsorted.
- **The median of the sources can't be trusted to move the time back.** On a small network most sources may be slow at once,
  and the one prompt switch would be taken for a clock that runs ahead. It takes nine in ten.
- **`submit` has to sign off.** At first it didn't, and its switches stayed stale for a minute. A test that took 60 s showed it.

## The sequencer alone

`cargo run --release -p hopcheck-order --example time_sequencer`, 6,000 switches, one core of a busy machine: 5.7 to 8.3
million changes a second in order, 0.4 to 0.6 million shuffled, and 0.3 million timed. Holding a change costs cache misses
in its switch's tree. Boxing the entries made no difference that could be measured.

## A new leader and its predecessor's stamps

A late report is lifted to the time of any change that it follows, so the stamper keeps each switch's recent stamps. A new leader had
none, and [a soak](promise-check.md#again-for-030) found 12 traces in 53,000 in which that put two changes in the wrong order. These were reasoned about, not measured:

| option | cost |
|---|---|
| Read the window before leading | Up to 1.2 million steps in every timed failover, before any change is placed |
| Read only its last few thousand steps first | Quick, but wrong for a report that is later than those |
| Place nothing timed until the reviewer's recall is back | Every wait grows by the recall |
| Park only reports older than the last inherited stamp, until then | Chosen. They are late already, and their switches are doubted meanwhile, as if they hadn't come |
