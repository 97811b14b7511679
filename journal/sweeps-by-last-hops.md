# Sweeps that look at the last hops, and pass owed verdicts

A model developer wrote this. It follows [sweeps without budgets](sweeps-without-budgets.md). **The targets are missed:** see the full-size runs at the end.

## The problem

On one shard of 15 at full size, the sweep after 2 s of the wave hadn't ended in 80 s. No sweep passed an owed verdict, so no alert ended during a backlog. And on real machines, one sweep of 104,000 small steps hadn't ended in eight minutes.

## What changed

The figures are from `time_sweeps --shard 2` (seed 1, 301,000 classes). They are single runs, at a load of 70 to 130.

| cause | cure | s before | s after |
|---|---|---|---|
| Claims spelled out all 3 million routes, port by port | Only routes that may end a path, and those inside them | 6.3 | 1.8 |
| So did the reading of the steps' switches | Only their own routes | 1.4 | 0.5 |
| Losses were sought in 13,000 classes, before it was seen that most are fully served | That is asked first | 8.0 | 0.2 |
| To see that took each class's ACLs as sets | A neighbour that sends past no filter shows it | 4.1 | 0.6 |
| Each broad step walked each watched class, with the sets of every ACL on the way | A switch that only relays ends no last delivery. Nor has a header ended that its own packets deliver | No end | Under a fifth of the profile |
| A shut port's blanket `expect` searched the whole shard for faults | Only the classes that the port alters | No end in 55 | 0.2 to find them |
| A first sweep, in all | | 7.1 | 2.0 |

These weren't timed by themselves:

- Broad harmful steps share one audit of what their causes have gained, where each of the last 16 had its own.
- A dead rack shows a class's loss without a search, and a switch's neighbours stand for all starts.
- Sweeps stay with one replica. By reading, one that went to the other replica loaded the shard's tables from the log twice.
- The tracker follows probes for 5 s a round, and skips the filters and groups that are for other destinations.

**Reviews of lapses** were the eight minutes, by a profile of a local promise check. Each read the tables four times from a log node, which replayed its latest steps for every read. They now use the replay's own snapshots.
That check's log of 22,773 steps then took 13.6 s in the dev profile, with no cost standing out. We have no earlier figure for the same log, and didn't run seed 60207 again. Lapses from earlier sweeps, and networks with premises, still read the log.

## Owed verdicts

| option | outcome |
|---|---|
| A second kind of sweep, which only ends alerts and stores no debts | Not built. It would do the same steps again and again during a backlog |
| The sweep judges owed steps itself | Not built. That is the backlog's work twice |
| **Take each for the worst, and say when that could matter** | Kept |

A verdict mostly just spares a sweep work. It decides something only for a step that sends a switch's claim on, and beside a class that is too complex. Such a sweep is thrown away, and the next waits as before.
The paging judge has a mix in which three verdicts of four stay owed.

## At full size

A quiet 32-core machine, b07a839d, single runs. `experiments/sweep-costs/pages.py` turns alerts on as the wave begins, with `--after 5s`. The earlier build wasn't run.

| | |
|---|---|
| The wave for 50 s, seed 3313 | No answer was wrong, and the worst second's p99 was 28 ms. Its 15 sweep threads took 252 core-seconds, between 12 and 50 s. One look at samples took 12.5 s, and a round of the tracker 10.7 |
| A pod that is lost from 9 to 33 s, seed 3312 | **Not seen to page in that time:** no alert came between 10 and 37 s. The sweep that began at 9 s ran to the end, for 554 core-seconds. A look took 9.7 s |
| T14, seeds 3311 and 3314 | **Neither run had ended 34 s after its wave,** and so neither gave figures. They kept about 20 cores busy. We don't know which questions were left |

## What bounds it now

1. **The leader's look,** for a first page. It takes up to 250 samples at once, reads every filter four times or more, and then pauses for twice as long. Try fewer samples in a large network, and their rules from replicas, as traces now have.
2. **Audits.** They were four fifths of the last profile of a sweep in the wave, mostly the search among denies. A sweep makes one for each outage that it watches, beside the whole one. They may be T14's bound too: 28 diffs of 28, on three shards, took under 3 s.
3. **A walk from all starts takes seconds a class** beside 600 long ACLs. An expected shut makes one for each of its hosts, and its sweep hadn't ended in 45 s.
4. Claims and the whole audit are still made afresh each time, so a sweep doesn't cost only by what changed.

## Checks that are owed

The conditions in `altered.rs` and `audit/last_hops.rs` have no kept case that fails without each, and the comparer's soak wasn't run. They decide no verdict, but a mistake could lose a page.
A second model read both, before `neighbours_send_all` came. Nobody has read that, or `classes_lost_by_dead_switches`. The paging tests pass, and so did 720 fresh histories of the judge: seeds 510,000 to 510,119, in six mixes.
