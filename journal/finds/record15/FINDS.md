# Owed verdicts, as clients see them

A model tested this, on the debug build of dbad4eb1, with four cores of a busy machine. No change was lost, and no answer was wrong.

## Promises

`owed.py` records four senders (releasing at 1, 20 and 50 ms, and never), a gated sender, two live watches and some with `--until`. Then it sends everything again, and checks that:

1. Only a sender that asks is told `owed`, and never at the gate, even for a change that is owed on another call. The gate passes only what is safe.
2. Each `owed` has a position and is settled exactly once, on its call and in `watch`, through any failure.
3. A settled verdict equals the judge's on its cut, and a repeat's. Its witness has that cut's `seq`s.
4. A switch's first answers keep `seq` order. No acknowledged change is lost or moved.
5. A sender's exit status goes by the settled verdicts.
6. All watchers get the same lines, in position order, with the same `stands_at`.
7. `watch --until` ends with all settled, or else with status 1 or 3.

Not checked: deadlines, timed changes, `expect`, `replay`, HTTP, `history`, pages, retention, and whether a witness's path is true.

## Runs

Each round pauses or kills two or three of the three verifiers, and then harms the leader, and sometimes a gateway.

| scene | seeds | judge | changes | owed on calls | owed in `watch` |
|---|---|---|---|---|---|
| `faults` | 1, 3, 4, 13 | From scratch | 14,867 | 9,177 | 5,816 |
| `stop`: all nodes, while verdicts are owed | 5, 9 | From scratch | 10,310 | 6,940 | 1,566 |
| `restore`: from a backup made while they are owed | 2, 10 | From scratch | 2,400 | 1,709 | 2,158 |
| `faults` on `larkspur`, scale 0.001 to 0.002, with `pod` or `bad-acl` | 7, 11, 12 | `check`'s engine | 27,201 | 20,473 | 18,463 |

In `watch`, 2,869 were settled as `unsafe`. The gate passed 337 of 412 new changes, and answered 3,379 repeats of owed ones. A restore ends the senders, so only `watch` and repeats show those settled.
Six lies were planted in one record, and the checker caught each.

Three more runs don't count. Seed 6 was judged by the wave's labels, over half of which have no result; its other checks passed. Seed 8 had all settled, but its judge ran out of time.
Seed 7's first try was cut off at 130 s, with 4,783 owed and that number still falling, at a load average of over 200. It passed with a longer wait.

## Find

**`watch --until` gives up silently.** It ends when the cluster isn't ready, as the manual says, and 45 of 89 did so here with verdicts still owed. None of the 43 that were looked at said why on standard error.
41 of those had printed an `unsafe` line, and 1 outranks 3, so the status can't tell a script that its barrier didn't hold. A line that says how many are still owed would help. This is no wrong answer.

## Altered tests

These were read, not run.

| test | ruling |
|---|---|
| `losses`: the overwritten change (b9bc24b0) | As strict. Only a failed try at setting the scene fills its `seq` |
| `searches`: `owed` for `deadline`, and a repeat | Justified. The notes' reason is outdated, but `--until` would still end while the verifiers start |
| Fleet `ring::check`, the ledger's model, gateway `steps` | As strict. The first batch must still hold every line |
| The promise check's `Debts`, substitution and lies | As strict. The raw record has checks of its own |
| Its `faults` with `verdicts_owed`, and searches that admit `owed` | Justified by the manual |
| Simulation: all clients release | Justified. But no simulated plain sender now has the default of no release |
| `Cluster::watch` | Justified for its callers. It retries, and hides a doubled or stray settling line, so it must not be used to test owing |
| `the_feed_slows…`, deleted | Justified: the stall is gone. Its replacement bounds open steps, and a pool test still bounds bytes |
| Pool `classes_go…` | Justified: the weights are gone, and it still asserts one exact order |
| Two schedule tests on `Class::Gate` | As strict for the gate. No test among those read shows that a long verdict ends under an endless stream of short ones; one shows that it gets a turn |
| `few_long_verdicts` | Justified. It now names which three are served |
| Fleet `judged` | As strict. What it leaves out from the pool holds no verdict |
| Not listed: `upset_a_backlog` has twice the upsets, and 8 seeds for 6 (4b8c386c) | Harsher, though its counts of what happened are easier to reach |
| Not listed: `a_backlog_of_alarms` has 30,000 changes for 80,000, all deferred (db740f1d) | As strict: its bound falls with them |
| Not listed: the promise check's load counts settled verdicts, and its streams take `owed` ones (f8c51c12) | Justified |
