# Dealing steps to replicas

It follows [slow-steps.md](slow-steps.md), whose replicas took turns at slow steps by a hash of the position.

## The problem

Full-size `larkspur` at 60,000 changes a second, with 20 broad ones a second, fell 5 s behind in 8 s. Reading the code
beside each replica's load in `status` showed four faults:

- Both replicas judged every quick step, so a second replica added no capacity.
- A replica lost its turns when it lagged behind the cluster's verdicts. When both did, both judged *every* slow step.
  So overload doubled the work, which may be how one long run came to a p99 of 20 s.
- Each change of turns made a replica undo and redo everything since the first step that it had left.
- In the first two seconds the balancer moved a replica between two processes on the same machine, which gains nothing.

## The design

The leader cuts each shard's feed into chunks of up to 64 steps, and the first replica that is sent a chunk is its
judge. It sends first to the replica with the least debt: a fixed guess for each unanswered step, plus the time since
the replica last answered. No cost has to be foreseen. A slow step, a slow machine, a pause and a long question all show
as debt, and the next chunk goes elsewhere. A chunk keeps its judge unless that fails or stalls, so overload changes nothing.

| the same wave, one run each, beside other work | p50 | p99 | answered a second |
|---|---|---|---|
| turns by hash | 2,568 ms | 5,770 ms | 33,558 |
| dealt chunks, and no such move | 243 ms | 860 ms | 58,534 |

With work that follows the free replica, two more things become possible. A hot prefix, which no cut divides, can be given
more replicas. And a busy verifier sheds work to its partners with no move at all, so new replicas are placed to give each
verifier as many partners as possible, and a move for load needs a verifier that is over half busy.

The first rule split any shard whose smoothed load was high, and a drain of 2 s set off twenty builds that slowed the wave after it. Load
must now last for 2.5 s. With a verifier paused for 2 s of a wave with no broad changes, the worst second had a p99 of 24 ms, and it was before the pause.

## Snapshots, built at last

`experiments/forked-snapshots` plays one shard's part of a 10 s wave in real time, with no log or network. A step that isn't
quick is taken back and judged in a forked process, up to three at once, while the engine goes on. One run of each at
8f0ef96, each shard on an idle virtual machine of 6 or 8 cores. Waits are p99 (longest), in ms, and respect each switch's order.

| shard of 15 | slow steps | one fork stops the engine for, p50 | in order | snapshots | two replicas |
|---|---|---|---|---|---|
| `larkspur` 6 | 106 | 3.7 | 39 (69) | 6.5 (180) | 2.6 (135) |
| `larkspur` 12, the busiest | 1,857 | 2.9 | 1,175 (1,215) | 794 (1,457) | 150 (1,087) |
| `mesh` 1 | 76 | 3.8 | 20 (52) | 6.2 (72) | 0.4 (89) |
| `mesh` 12 | 571 | 2.7 | 19 (33) | 17 (68) | 2.5 (44) |

All three found the same number of unsafe steps. A fifth run, of `larkspur` 1, printed nothing in its time, and wasn't repeated.

Snapshots lose, though the model had them best at no cost. Taking one costs 3 to 4 ms on the engine's own thread, which is as much
as most slow steps. Every page written afterwards is a fault and a copy, on both sides, and what the check learns is thrown away
with the process. This was the best case, one shard in a process. Persistent structures would avoid the pause, but put a cost on
every write, and a second replica is there anyway. Note that the longest wait is shortest in order in three rows: an engine
that judges every slow step keeps its caches warm for the next.

## What was not worth building

Measured with the engine alone, over 5 s of `larkspur` on 15 shards at 0218aa1, on a busy machine:

| in one shard | steps | to apply | to judge |
|---|---|---|---|
| a route | 92,091 | 4.3 µs | 44 µs |
| a filter that can match in the shard | 5,436 | 51 µs | 478 µs |
| a filter that can't | 76,104 | 0.2 µs | 0.4 µs |
| a group that no route of the shard uses | 27,580 | 9.6 µs | 15 µs |
| a broad change | 1,337 | 86 µs | 6,858 µs |

**Footprints for filters and groups at the leader.** They go to every shard, and are over half of all that shards are sent. That
looked like the limit on scaling. But the engine drops a foreign filter in 0.2 µs, and to know better the leader would have to
keep every filter's match and every group's users, and read them back at each failover. A foreign group was dear only because the
engine copied the switch's groups, and that was mended there. On 32 machines, though, sending them does
[limit the leader](five-regions.md).

**Interleaved ranges**, so that the first cut is even without knowing the traffic. With 8 slices for each shard, the busiest shard
still had 15,051 routes against a mean of 6,150 (19,914 with one range). A few prefixes carry the imbalance, and no cut made
in advance finds them. Broad steps took 9.9 ms in a shard, up from 6.9. So the first cut stays by size, and load is met by splitting.
