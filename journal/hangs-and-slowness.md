# Which known stalls are hangs

A model developer went through the known bugs K56 to K69. The ruling: it is a hang if the cost is quadratic or outside every budget, if work is begun again, or if the service doesn't recover when the load ends.
"By reading" means that nothing was run for it. No incident was run at full size.

| row | what | finding |
|---|---|---|
| K56 | A backlog of chained changes | Slowness: [the cost of a change is nearly flat](bugs/chained-backlog.md) |
| K57 | Networks and incidents that don't keep up | By reading, slowness: a step has a budget, and [the oldest always advances](bugs/backlog-stores-no-verdict.md). That every change is answered in the end is still to be shown at full size |
| K58 | Sweeps after failovers with many `expect`s | **A hang, and open.** No budget bounds a sweep, and each new leader begins it again. [It is linear in the `expect`s](starved-sweeps.md), and ends once a leader lasts. Storing a sweep's progress wasn't tried |
| K59 | Sweeps and agents on starved cores | By reading, slowness. A sweep has no deadline of its own, and [a starved one takes the usual priority](starved-sweeps.md). The agents' part is K68's, if [the guess](flaky-tests.md) is right |
| K60 | Audits and diffs | By reading, slowness. An audit has a budget, and lists what it left. A question [sits out longer silences](bugs/stalls-starve-gate.md) the older it is |
| K61 | Late findings in an overloaded timed wave | Its hangs were mended: [cuts that no budget counted](bugs/slow-change-in-a-crowd.md), and [rewinds that each leader began again](bugs/short-terms-end-no-rewind.md). That wave wasn't run again |
| K62 | Requests at the limits | Their memory is bounded by those limits. Plans of 100,000 and 400,000 empty changes take 0.8 and 2.5 s, so that is slowness. [Other plans were quadratic](bugs/large-plans-are-quadratic.md), and those of thousands of rounds still are |
| K63 | Verifiers' memory | `campus` is large from its load on. For churn, see below |
| K64 | A damaged ledger | [Half is mended](bugs/damage-goes-into-a-received-snapshot.md). The log still grows until the peers are whole |
| K65, K66 | Waits for a silent log node | No fix is possible: [K65](bugs/losses-with-no-fix.md), [K66](bugs/sole-voter-waits.md) |
| K67 | A drill at a real address | [Mended](bugs/drill-stops-the-real-log.md) |
| K68 | A router that never pauses | No hang, as the gate opens at the first pause, but **open**. The gate and the agent draw on one series of `seq`s, so the agent would have to hold its reports back on request. That wasn't tried |
| K69 | The proxy's resync and the gate | By reading, no hang: the wait ends after 15 s. [One trigger is mended](bugs/port-change-stalls-gate.md), and the other two are open |

## Memory under churn

`bench larkspur --scale 0.005 --rate 4000 --seconds 600`, in a release build of fdfba016 on three busy cores, once. That is 2.4 million changes on 362,000 rules, or ten times what `--job churn` makes at that scale. All were answered.

| resident MiB after | 30 s | 150 s | 300 s | 450 s | 600 s |
|---|---|---|---|---|---|
| The three verifiers | 276 | 294 | 336 | 323 | 319 |
| The leader | 119 | 282 | 334 | 364 | 402 |
| A follower | 78 | 232 | 260 | 297 | 332 |

So the verifiers level off, at 1.2 times. The log nodes keep freed memory for five minutes, and were at 286 and 192 MiB just afterwards. In a run of 4.2 million changes at scale 0.01, followers had 280 to 355 MiB near the end.
Both runs were shorter than retention, so they don't show that a log node levels off.

At the end of both runs one verifier jumped, to 439 and 846 MiB. The audit that comes every ten minutes is the likely cause, but we didn't trace it.

`--job churn --scale 0.02 --rate 30000` gave 1.59, 1.78 and 1.77 times after each 300,000 changes. It was answered at under half that rate, so a backlog's snapshots and the allocator's peak probably make up the difference, and may do so in the 1.57 that was measured at scale 0.3.
