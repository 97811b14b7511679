# Taking slow work off the line, in the cluster

It replaces [dealing.md](dealing.md). The engine's snapshots and its pool of threads came first.

## The problem

With the new engine on the old cluster, `larkspur`'s p99 was 11 to 214 ms, and over half of `mesh` went unanswered. A replica judged in order, so one slow step
stopped it, and two stopped its shard. On `mesh`, two shards of 15 had to show that they had no finding of a kind which others had found at once.

## Who judges a slow step

Only the last of these was built. The others lost on paper.

| option | why not |
|---|---|
| Both replicas, and the first answer wins | An incident has thousands of middling steps, and all would cost double just when cores are short |
| Both hold it, and the leader names the first to report it | The simplest, but it adds a round trip to every step that the proof doesn't clear |
| The standby starts once the step is overdue | Under overload all are overdue, and the work doubles. Turns by hash once failed that way |
| **The feed names a judge. The standby starts if the judge is silent, or behind the standby** | |

Delays count only against the partner's, so overload by itself has nothing judged twice. An overdue step goes only to a pool that is idle. In the fleet tests, under 5% of steps are started twice.

Three things that the first sketch lacked:

- **A standby must be told the answer.** It was to keep its snapshots until their verdicts were stored. But the stored mark waits for the slowest step, so one such step would pin every later
  snapshot. Now the leader passes answers on, and a replica repeats them to the next leader as its own. The same message tells replicas the gate's verdicts, and lets one that lags only apply.
- **An answer must hold the witnesses that it relied on.** Shard A shows a loop, and B stops searching. A's judge dies, and its standby, told of the same loop, stops too. If only kinds were passed on,
  the joined verdict would be `safe`. Such a verdict is also stored before it is given, since without the help it might be too complex.
- **The snapshots of questions mustn't stop the feed.** So 16 steps may be open whatever memory is held.

The ledger already allowed a verdict above its mark, so storing out of order needed no new format. A new leader takes those verdicts as they are.

A hot prefix used to get further replicas. Every replica now does the same work in order, so that went too. It is a loss for a stream of quick steps on one prefix, which wasn't measured.

## Figures

Full size, seed 9701, 20,000 changes a second for 8 s, on an idle machine of 32 cores. Each is a single run, checked only against the labels, none of which was contradicted.
0.6.0's figures are from earlier runs.

| `hopcheck bench` | shards | p99, ms | verifiers' cores; GiB | load, s | 0.6.0's p99 |
|---|---|---|---|---|---|
| `larkspur` | 15 | 11.6 | 5.2; 5.4 | 22 | 7.2 |
| | 6 | 13.3 | 3.7; 4.2 | 23 | |
| | 3 | 25.1 | 3.6; 3.9 | 34 | |
| `mesh` | 15 | 9.8, and **14 unanswered** after 12 s | 5.7; 4.9 | 16 | 6.0 |
| | 6 | 7.9 | 3.5; 3.7 | 21 | |
| `larkspur --pause verifier` | 15 | 10.5, and 12.8 in the worst second | 4.6; 5.4 | 20 | |
| `larkspur --timed` | 15 | 63 | 4.8; 6.2 | 19 | |

In one process, four shards had beaten fifteen by far. Here six save a third of the cores and a fifth of the memory, but the waits don't agree, so the default stays.
A run with `--engineers 20` hadn't ended after 54 s, which was before audits were bounded.

## Questions and rewinds

All take a snapshot at their position. A dry run goes 64 steps at a time, so it can be cancelled and takes turns with others. The history of timed steps is kept in shared chunks, so a copy of it is quick too.
Each replay works on a snapshot of its own and drops it. So nothing is redone, and the code for pausing went.

An alarm isn't weighed on the snapshot on which it arose. That snapshot has the step open, where weighing needs the tables from before it, and it would be held for up to a second.
The later steps are undone in the pool instead. Sweeps and diffs still read the ledger, since they need past cuts. What each of these changes gains by itself wasn't measured.

## The gate: two wrong guesses

| full size, as above | p50 and p99, ms |
|---|---|
| The whole wave gated. The leader hurries a round 8 ms after asking | 416, 1,228. With six shards, 696, 2,049 |
| Timed, and one switch in ten gated. Walks for blind switches are in the pool, and rationed | Gated: 6,684, 10,118. **Others: 2,213, 3,630** |
| The same with no ration | Gated: unanswered. Others: 10,318 at p50. Verifiers took 19 cores |

**That the leader can tell a slow step by the clock.** Its 8 ms included the replica's queue. So we take it that under load any wide step was left, each of which dissolves the line and lengthens the queue.
Now a replica leaves a step after 20 ms in its own pool. That hasn't been run at full size. At scale 0.2, on four cores of an overloaded machine, the p50 and p99 were
31 and 838 ms with rounds judged in order, 386 and 849 with the leader's clock, and 79 and 567 with the replica's, on a later engine. So the gate is slow in all three forms, and this may not be the main cause.

**That the pool makes walks cheap enough.** They cost the same on any thread, and more on a snapshot, which has none of the engine's compiled ACLs. While a round is out, its reservation holds ungated changes too.
So the ration stays, and those walks are back on the replica's own thread. They must get cheap first, by way of the proof.
