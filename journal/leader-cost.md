# What a change costs the leader

## The problem

Only untimed changes with no `after` were placed without decoding, and only while no switch was a source. Agents never took that path.
Verifiers give out first, so a cluster can't show what the leader's thread could do. `crates/cluster/examples/leader_cost` runs the real leader and ledger
on full-size `larkspur`'s wave, with a simulated clock and verifiers that find everything safe. It leaves out sockets, the log and the weighing of alarms.

A timed change cost 3.9 µs there, which bounds the cluster at 250,000 a second. Nearly all of that was cache misses:
25,000 decoded changes waited at once, each in a tree, a box and two more allocations.

## Each change

CPU time in ns a change, at 400,000 a second. `agents` is the timed wave with a progress report from each switch every 20 ms.
These are the ranges of six runs before and three after, on an otherwise idle machine.

| | before | after the first four changes below |
|---|---|---|
| The leader, `agents` | 3,750 to 4,680 | 2,160 to 2,300 |
| The leader, 70% with `after` | 1,460 to 1,750 | 840 to 940 |
| The leader, untimed | 780 to 870 | 820 to 900 |
| Applying to a ledger, `agents` | 780 to 850 | 390 |
| Applying, 70% with `after` | 640 to 700 | 360 to 390 |

The changes were measured singly only on an overloaded machine, in two runs each, so a difference under 15% means little.

| change, each on top of the last | the leader, `agents` |
|---|---|
| Timed changes wait in a bucket for each millisecond, still decoded | 5,500 to 5,600: nothing |
| They stay encoded, and outlines carry a time and one `after` | 5,600 to 3,850 |
| The rewind window is stored as differences | 2,560 to 2,660. By count it takes about 12 bytes a step, where it took 72, and no push copies it all |
| Agents' claims are in an array, and not two trees | 3,730 to 3,420 |
| The scan for unsure switches reads short arrays, and a pass doesn't read through all late reports | Not measured singly. The rig has no alarms and no gate, which make most of those scans |

## On a cluster

`larkspur` on 32 idle cores, three runs each, before the new engine and the gateways' rounds. "After" has the first four changes, and reading ahead.

| | before | after |
|---|---|---|
| Timed, 120,000 a second at scale 0.25: answered a second | 66,000 to 71,000 | 76,500 |
| Its p50 | 6.0 to 6.6 s | 1.3 to 3.0 s |
| Untimed, 600,000 a second at scale 0.1: answered a second | 345,000 to 363,000 | 343,000 to 354,000 |

So no target is met. The threads that play the switches were saturated throughout, and after the changes so were two shards' threads. The leader's thread was still 89 to 96% busy when timed,
which is far more than the rig accounts for, and I didn't find why. `bench` counted one wrong answer in one timed run before and in all three after. Its text wasn't kept.
In a local overloaded run before the changes, all nine such were overdue late findings.

## What failed

- **Buckets alone.** I expected the trees and the heap to be the cost. The misses only moved to the boxed change.
- **Reading ahead** (`experiments/read-ahead`). Loops that only touch each switch's state, before a run of changes, should overlap the misses.
  On the idle machine that gained 5% timed and 8% untimed, for 130 lines in a dozen files that must mirror the real path. It is left out.
- Resting 2 or 4 ms between batches at 20,000 a second, and not waking the main thread at each commit. The machine was too loaded to show any difference, so neither is in.
- The rig first ran until the wave's 10 s silence was over, and so counted several times too many progress reports. The second table is from then.

## Reference

The details that the manual leaves out, as of 413c3f24.

### Under a heavy load

The leader doesn't decode a change that has only routes. It reads its switch, `seq` and prefixes, gives it a position, and copies its bytes to the
log and the feeds. Others are decoded: those with `after`, `expect` or other operations, those that meet a waiver or a
rewrite's target, and all while there are timed sources or the gate is judging. The ledger decodes steps only when it writes a segment, on
threads that no commit waits for. With up to six gateways and verifiers, the leader's thread serves its first 12 links itself. Other links share
a thread for each two cores. Links with TLS compress large messages.

From 240,000 changes a second, batches and chunks are twice their usual size, and from 360,000 three times. If the verifiers' machines
are over 87% busy, that begins at 80,000 and 120,000. A standby then waits for 8 or 12 ms, in place of 4, and messages
to and from a gateway are 3 or 6 ms apart.

A gateway thread that gets over 8,000 messages a second serves its connections in rounds, up to 5 ms apart.
