# Backlogs: slow steps that wait as positions

A model developer built this and took the figures. [Owed verdicts](owed-verdicts.md) are the leader's half of it.

## The problem

At full size, a lost pod left two thirds of all changes with no verdict, and its repair took a verifier far past its bound on memory. Every slow step kept a snapshot and its
suspects, all were served by turns, and at the snapshots' bound the feed waited for the pool. On 1.2 million rules, 190 ports that came up took a verifier from 132 MiB past 1 GiB.

## What was built

[The manual](../docs/cluster.md#backlogs) has the rules. These are the choices behind them.

| choice | taken | what lost, on paper unless it has figures |
|---|---|---|
| Where the trail's steps come from | A log node | A list in the replica, as in the first trial. It has no bound, and a rebuilt replica has none |
| Where its tables come from | A fork, made when eight steps are open. Failing that, a log node | Always a log node: a burst of broad steps on a calm day would wait seconds for a build. A second, older fork to go back to: a third copy of the tables |
| Who keeps the backlog | Nobody. It is what a shard owes and no replica has open, and the leader deals it to one replica | Each replica judges what it parked. The judge changes every few milliseconds, so both would replay everything |
| Where a rebuilt replica starts | At the stored mark | Before the oldest owed step. It would replay minutes of log before it served anything |
| Which step loses its snapshot | A wide one, then the one that has had the most time | The oldest: it is the nearest to its end. The newest: it may be a fresh loop |
| The bound on suspects | By work. A step gets 25 ms, or 250 if narrow, and then only `threads` + 2 are served at once | Counting bytes in the sifter and in each search. Every later cache would have to be counted too |
| What "slow" means | Processor time | Time by the clock: a narrow step that lost its core would go behind minutes of work |
| Priority | A quarter of the threads as usual, and the rest at niceness 15, each of which rests once it is starved | All at a low priority: on cores that others fill, such threads got 0.5 to 5% of one |

A new leader knows no shard's part of an owed verdict, and asks them all again. So replicas remember their last answers. Without that, each election would send every trail back to the oldest owed step.

## Work in order

With the trail alone, the line was the limit. This is processor time on the replicas' own threads, at full size, on 32 idle cores, seed 6701, in single runs. `experiments/backlogs/line.patch` takes it.

| `larkspur` | busiest replica, s | longest step, ms | the wave's p99, ms | verifiers at most, GiB |
|---|---|---|---|---|
| Calm | 1.5 | 22 | 10 | 2.0 |
| Pod: the trail alone | 38.8 | 4,457 | endless | 7.8 |
| With the two changes below | 5.6 | 156 | 1,453 | 4.4 |
| Reboots: the trail alone | 17.9 | 6,513 | 11,978 | 3.3 |
| With them | 3.5 | 92 | 928 | 3.3 |
| Bad default: the trail alone | 7.6 | 639 | 1,825 | 3.8 |
| With them | 5.7 | 34 | 2,257 | 3.4 |
| Plane: the trail alone | 6.3 | 97 | 4,560 | 3.9 |
| Bad ACL: the trail alone | 5.4 | 20 | 1,336 | 3.0 |

**Re-proofs go to a fork.** Steps of every sort took seconds, since the proof pays its debts after whichever step comes. A replica now proves 1,000 members afresh for a step, and notes the rest.
A fork in the pool does those, takes the steps that came meanwhile, and changes places with the engine. The first trial skipped bulk steps instead, which left tables stale. Here only marks are, and a mark alters no answer.
By itself, on one shard of 15 at a time, it took the reboots' longest step to 96 ms. It left the pod's at 1.9 s.

**An odd exit has one mark.** What was left of the pod was a border that loses the pod's aggregate, and so becomes an exit for 24,000 hosts. Each host got 57 marks, 1.4 million in all, again for each border.
One mark at the border now stands for them. That took the same shard's longest step from 1,875 to 53 ms, and it is where the 7.8 GiB had gone.
The trial of this idea spared the hosts' classes whenever an exit became odd. But an old exit may have stood for its layer's others in those classes. So only one that is new, or was odd already, spares them.
Four bugs were planted in it. A scene of all short sequences caught two in 45 s, and the others took cases written by hand. All four are kept.

### Tried, and not taken yet

The pod's busiest replica still spends over half a second in bulk steps of more than 5 ms. These are single runs on seed 6702, with `experiments/backlogs/variants.patch` on c6f05bac.

| pod | busiest replica, s | the wave's p90 and p99, ms | verifiers at most, GiB |
|---|---|---|---|
| As built | 6.5 | 303; 2,713 | 4.8 |
| No re-proof between steps, while any is postponed | 5.3 | 179; 2,394 | 4.1 |
| Nor within a step | 4.9 | 113; 1,472 | 4.1 |
| That, and a backlog gets 4 of a verifier's 10 threads | 4.9 | 79; 998 | 4.0 |

The third left a calm day at 11 ms. But with the fourth, the reboots had narrow steps of 824 ms in order, and a p99 of 2,058 ms, and that seed wasn't run as built.
So it may be a trade, and wants alternating runs. Steps of 120 to 160 ms remain even with no re-proof at all, and weren't profiled.

## Wrong guesses

- **That ports and `clear` were the slow steps in order.** A `clear` takes 12 ms. Its seconds were the re-proofs after it.
- **That open steps need only be closed when the leader says so.** The mark may now pass an owed step, so it no longer closed them. A replica that lagged then judged 23% more steps than there were.
  The feed now also says how far the shard owes nothing.
- **That the leader needn't slow the trail.** Replicas wait for the mark when they have many witnesses, but the trail's are behind it.

## Not done

- **The targets.** Of the incidents that were run, only a lost spine keeps the p99 under 100 ms (77). `dragonfly` has 2.4 s. The pod's busiest verifier takes 2.2 to 2.4 times a calm day's memory, though all three together take under twice.
  Its backlog hadn't ended 80 s after the wave, and three of its changes ran out of their budget.
- **Ports in order.** A lost plane brings 11,000 to every shard within a second or two, at 300 to 500 µs each. Only applying them and parking them all gave 120 to 290 µs, and a shard's p99 went from 1.4 to 0.6 s, and another's from 2.8 to 1.5.
  That misses anyway, and lengthens the backlog, so it wasn't built. The upkeep itself has to get cheaper.
- **A leaked VRF is still loaded on the line.** Every step of that VRF needs the leaking shard's answer, and that needs the tables. Parked, they would wait just as long.
  The cure is for the VRF's own shards to judge the leaked packets.
- **Narrow steps beside a bad ACL or default route** are themselves slow: 40,000 of them leave the proof, at 550 to 660 µs each in order, before any search.
- **A replica that is built during an incident** compares every exit, since only a step makes one odd.
- **The patience of a replica with many unstored witnesses stays.** Without it, a gateway that never reads would stop such a shard.
