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

## Reference

The details that the manual leaves out, as of 413c3f24.

### Slow steps

Standbys are now [fed later, with the answers](cost-of-a-step.md#feeding-standbys), and what follows holds for them only while their judge is late.

A replica's own thread only applies steps, and answers those that [the proof](../docs/engine.md) clears, which is nearly all. Any other step stays **open**:
the replica takes a snapshot of its tables, in microseconds, and goes on with the next. Each verifier has one **pool** of `threads` threads, which
judges open steps on their snapshots. It splits a step over the idle threads, and serves short steps and those of busy switches first.

One replica of each shard is its **judge**, and starts on open steps at once. Every 2 ms the leader picks the one that keeps up best and whose pool has least to do.
The others **stand by**: they keep their snapshots until the leader tells them the answer, or to start. The first answer counts, and cancels the rest.

| A standby starts on a step when the judge | after |
|---|---|
| hasn't come to the step | 4 ms |
| has lost its link | no wait |
| is silent, or trails the standby by that much | 40 ms |
| is still at it, and the standby's pool is idle | 500 ms |

**Shards share witnesses.** To show that a shard has no loop can take far longer than to find one in another. So the leader passes each
witness of a broad step on to the shards that are still at it, and they stop searching for that kind.

**Snapshots have a bound.** Those of one replica may hold 256 MiB, and twice the size of its tables. At that bound it takes no more steps until some have ended.

### Questions

A question travels in the feed. One replica of each shard takes a snapshot at the same position, and its pool answers on that, so no verdict waits for a question.
Only the gate's [walks for blind switches](blind-switches.md#reference) take the replica's own thread, while its partner answers.
The pool serves verdicts first, and then these in their order. None of them can take all of its threads, and each is sure of one.

| question | is answered by | its share |
|---|---|---|
| The gate's rounds, and dry runs of up to 16 changes | The pools | Three quarters of the threads |
| A [rewind](doubts-and-rewinds.md#reference) | The same | Half |
| A longer dry run, a plan's trials | The same | Half. Three of about one size are out at a time, so a short one never waits for long ones |
| An audit | The same | Half. All who ask while one is out share the next |
| A [sweep](pages-from-what-is-owed.md#reference) | A copy of each shard, which its verifier builds from a log node, since a sweep replays past steps | One at a time, at a low priority |
| A diff | The leading log node, from its ledger | Two at a time, at a low priority |
| A trace, a search | The same | Two at a time |

Equal diffs, traces and searches that wait at one gateway share an answer. Its watchers share one feed from the leader once they have caught up,
unless they have an `until`. With many watchers, verdicts come up to 25 ms later.

If a replica falls silent, the gate's rounds and small dry runs are put again after 40 ms, rewinds after 200 ms, and the others after a second. But an older question
sits out a silence as long as its age, up to 4 s.
