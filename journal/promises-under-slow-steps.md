# Promises under slow steps

Slow steps are now judged on snapshots and answered out of order, shards share witnesses, and some verdicts are stored ahead of the mark.
Installs and the gateways' watch feed are new too. The promise check's network has 23 switches, so a fault seldom finds a step open there.
A model that wrote none of this checked it with steps that stay open for seconds.

**No record broke a promise about those parts.** The check found a speed cliff on shards, now mostly mended. A missed page was traced and mended beside it.

## The promises, and how each was checked

| promise | what could break it now | check | times held |
|---|---|---|---|
| A verdict is that of its cut, and `safe` is never said unchecked | A shard is spared a kind, and the teller dies | 0.6.0's `check`, which has the old engine and no shards, judges the whole history again: result, kinds and `expected` | 19,356, of which 974 weren't safe |
| An acknowledged change keeps its position and verdict | A verdict is given before it is stored, or stored ahead | Each first answer against the history | 19,193 |
| A repeat gets the same position, result, kinds and `expected` | The next leader's shards hear other witnesses | The latest changes are sent again all the time, at either gateway | 59,006 |
| A retry under a key is refused only if its change was undone or replaced | | Against what was sent later | 411 |
| A switch's verdicts come in `seq` order | Answers out of position order | The order in which `replay` prints them, and the history's | 37,784 |
| `watch` gives each entry once, in position order | Moves between a watcher's own link and the feed | Four watchers, one of them slow, start now or a little back. Each stream must be a stretch of the history | 33,090 lines |
| A change is `clear` only once each earlier one that overlaps it is confirmed | A new leader rebuilds the pending changes | Eight controllers gate, wait, and confirm or undo. The earlier one's confirmation must have been sent first | 853 pairs |
| A pending change outlasts a failover | The same | No `not_pending` within 30 s | 729 |

## The method

[`record.py`](../experiments/slow-failovers/record.py) runs five shards with two replicas on four verifiers. Every few seconds it kills or pauses the leader,
a gateway, one or two verifiers, or the leader and a verifier. Three in four broad or faulty changes get `expect`s for random VRFs and families,
so that a finding can be expected in one shard and not in the next. [`check.py`](../experiments/slow-failovers/check.py) judges the record.
Five lies that were planted in one record were all caught: a false `safe`, a lost `expected`, swapped verdicts, a gap in a watch, and early clearances.

Each of two `larkspur` waves at 100 changes a second was run plain, timed, and with half the switches gated, on a build from just after the new engine reached main:

| wave | faults | with steps unanswered | of the leader | most steps unstored |
|---|---|---|---|---|
| `--scale 0.005 --incident spine --seconds 30 --broad 0.015 --faults 0.02` | 37 | 24 | 17 | 1,835 |
| `--scale 0.002 --incident bad-default --seconds 40 --broad 0.03 --faults 0.02` | 56 | 52 | 20 | 4,049 |

Runs at scales 0.05 and 0.02 were given up after four and five minutes on four busy cores, and weren't judged. The second was still giving verdicts: see the cliff below.

Six later runs, which the counts above leave out, had 72 faults and 20,881 steps, and broke nothing either. Three were at `--scale 0.05 --incident spine`,
one in each mode, on 6fd654ed. Two, gated and timed, were on a build from shortly before 0ff4047c landed, taken from the branch that put the gate and rewinds in the pool.

The independent recorder also ran once, with 14,072 positions. It showed `unknown` (`pending`) with no ground, and such suspicions that never ended, which 6de57a7e has since
removed. Its one wrong inverse is of the check that also fails now and then on 0.6.0, and wasn't looked into.

## Why the witnesses are safe to share

This is from reading the code. A spared shard's answer carries the witness that it was told, so it is whole without the teller. Its verdict is stored before it is given.
A spared judgement isn't kept for reviews, which therefore search that shard again. A new leader takes verdicts that are stored ahead as they are, and recalls their suspicions.

The fleet's random test of deaths had no `expect`, and didn't compare `expected`. A second one now does both, and passed 100 seeds.
It alone, of the tests of slow steps, catches a planted bug that takes every shared witness for an unexpected one.

## Finds

**A missed page, mended.** An alert that a verdict fired named no owed prefixes until the next sweep. A restore in between resolved it, though the prefix was still lost.
It showed as a test that failed under load. Such an alert now carries its witness's destinations. The change's other prefixes, and a lost prefix that loops, still wait for the sweep.

**Broad steps were 400 times slower on shards.** These are the verifier's processor times for the first 14 broad steps, sent one at a time with no node failing, of
`larkspur --scale 0.02 --incident spine --seconds 30 --rate 150 --broad 0.03 --faults 0.03`, in the dev profile. A safe default route of a rack, with no `expect`, took a second.

| build | shards | ms |
|---|---|---|
| 0.6.0 | 5 | 16 |
| The new engine | 1 | 28 |
| The new engine | 5 | 11,037 |
| b84a5593 | 5 | 9,579 |
| 6fd654ed, in which an ACL has its zone even if a shard has few of its entries | 5 | 414 |

**By reading only.** A confirmation or a time-out is logged up to 200 ms later. If the change is undone in that time and the leader then dies, the next one takes the inverse for that
of a change which was never installed, so nobody waits for it. A sender that waits for its `confirm` to be answered before it undoes can't meet this.

## Not tried

- Audits, dry runs and plans among slow steps. The code of 0ff4047c wasn't read.
- Full size, high rates, TLS, lost unsynced writes, and partitions or moves of shards among slow steps.
- Intents, rewrites and unmodelled rules among slow steps. Witnesses weren't walked again there, and timed alarms weren't held against true time.
- Installs that agents confirm, that run out of time, or that overlap only by filters.
