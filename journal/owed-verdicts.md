# Owed verdicts

A model developer wrote this.

## The problem

Ten seconds after a full-size wave, a lost pod had left 67% of all changes with no verdict. Most of those were narrow changes that had been judged in a millisecond.
A traced trial put 68% of their wait down to their own switch's slow step, since verdicts come in `seq` order. In other incidents it was 27 to 96%, apart from `dragonfly`.

One slow step also pinned the stored mark. So `watch`, pages and late findings stopped, retention dropped nothing, and the leader's window of a million steps would have filled in 50 s.

## Two clocks

| | who decides | when | stored |
|---|---|---|---|
| A client's `owed` | The gateway | The call's `release_ms` | No |
| The ledger's `owed` | The leader | A second after the commit | Yes |

They are independent. An acknowledged step is in the log, so some leader will judge it, and that is all that a client's `owed` promises. Storing each would have added two records to every step that takes 50 ms.

## At the gateway

A line is answered `owed` only when it is first in its switch's lane. So nothing can overtake that answer, and a line whose verdict comes while it waits is never owed.
It stays open, and goes to each new leader as a repeat. It leaves its call's window, or 16,000 slow changes would stop the call from being read.

An acknowledgement used to wait longer the more steps the leader had, up to 50 ms. Behind one slow step that is always the case, which would have put off each `owed`. It now goes by the steps that await theirs.

## In the ledger

| option | why it lost |
|---|---|
| Give up after 30 s, as the trial did | It called 12,593 of a pod's changes `too_complex` |
| Keep one mark, and have `watch` invent `owed` lines | Two watchers would disagree, and a resumed watch counts lines |
| A new sort of entry, with the verdict inside a notice | History, repeats and pages would each have to look in two places |
| A notice for each step | An outage makes up to a million, and pages read a thousand a round |
| **A second exception for the same position** | Chosen. Every reader gets the real verdict with no change, and only `watch` asks for the first |

The ledger adds one notice for every 256 steps that an entry settles, and `watch` spells it out. No type of entry changed, so old folders open as they are.

The window knows the cut at each of its positions, and a witness needs that. For a step that has left the window, the ledger looks up just the witness's switches. A whole cut would read a segment's placings for each verdict.

## Which `position` a settling line has

A late finding's `position` is where it stands in `watch`, and it spells out its cut. That would be 6,000 numbers in each of a pod's 12,000 lines.
So a settling line keeps its change's own position, which names the cut, and is the same on the call and in `watch`. There it also has `stands_at`.
The price is that a watcher over HTTP must count by `stands_at` when it resumes.

At first `watch --until` ended at its position, as it does for late findings. Three testers' scripts then failed: they use it to wait until everything so far has its verdict, and users' scripts will too.
So the command prints at once, and ends only when all through there is settled, unless no replica is working on it. The API keeps the plain bound.

## What still waits

- **Sweeps and the fault tracker.** We first meant to treat `owed` as they treat `too_complex`. But a sweep's debts last: a step that "may have lost" a prefix and turns out safe would page for good. So they stop at the first owed step.
  First pages don't need them, and sample settled verdicts too. An alert can't end meanwhile. `faults` waits 2 s, and then gives the audit with a line that says what may be old.
- **The rewind floor,** if the step is timed, since it has yet to be weighed. A rewind's findings about other steps go out, and those about an owed one wait aside. Withdrawals of alarms wait.

## Tests

The simulation's `debts` and the promise check's `Debts` stop every verifier until verdicts are owed, and then harm the leader. The promise check puts each settling line in the place of its `owed`, so every older check applies to it.

## What it does in an incident

Full-size `larkspur` on a quiet 32-core machine, with one watcher, at a66d8f16. Single runs. No answer was wrong.

| | `watch`: p50, longest | narrow p99 | |
|---|---|---|---|
| `bad-acl`, seed 9108 | 1,017 and 1,055 ms | 2,310 ms | 578 verdicts were still owed 20 s after the wave |
| `unmodelled`, seed 9109, the leader killed at 4.7 s | 753 and 1,159 ms | 287 ms | All were settled |

So `watch` trails by the second that it gives a slow step, and no more. The narrow p99 still misses 100 ms. Those changes wait for their shards' work in order, which releasing can't help.

## The calm day: not won back

Storing each verdict before telling it took the calm p50 from 3.1 to 4.6 ms. We hoped that much of that was verdicts waiting for the next batch. These are full-size runs of 10 s on seeds 9100 and 9101. The first two runs had a busy host.

| verdicts go to the log | p50, ms | p99, ms | cores of the three log nodes |
|---|---|---|---|
| With the next batch, or after 1 ms (kept) | 5.56, 4.96 | 31, 11.9 | 3.1, 3.1 |
| At once | 5.32, 4.70 | 23, 11.9 | 4.0, 4.4 |
| With the next batch, or after 0.4 ms | 4.90, 4.93 | 20, 11.7 | 4.2, 3.9 |
| With the next batch, which waits up to 0.6 ms for them | 5.56, 5.62 | 20, 13.4 | 3.1, 3.4 |

On the quiet host the best gains a quarter of a millisecond, for 40% more work in the log. So the cost is the round itself, and none of these was kept. The patch is in `experiments/verdict-timing`.

We also asked whether owing reopens [the rejected option](verdicts-are-stored-first.md) of telling at once, and judging inherited steps with no budget. Such a step would no longer stop `watch`. But it might never be settled, which breaks the new promise.
What is left is to judge before the commit, and log both in one round. Replicas would then have to take steps back at each failover.
