# The log's leader is the hub

## The problem

A change needs a position, a commit, an answer from each shard that it touches, and a way back to its sender. Something
has to route steps to shards and join their answers, and that something has to survive any one death within 500 ms.

## Options

| | Links | Who knows what | Why not |
|---|---|---|---|
| Verifiers tail the log, and gateways join | gateways × verifiers | Each gateway needs the shard map and each position's footprint | Verdicts must also be stored, so the leader needs every answer anyway. Every replica would read the whole log |
| A joining role of its own | one more hop | One place | A fourth role to fail over, with its own copy of the unanswered steps |
| The leader routes and joins | gateways + verifiers | One place, rebuilt from the ledger in each term | One thread sees every change four times |

Only the third was built. The first two were rejected on paper. The risk of the third was the thread, so that is what
was measured.

Three smaller choices, also on paper:

- **Feed after the commit, not beside it.** Feeding early would hide the check behind the sync, but replicas would then
  have to undo what a deposed leader sent. Measured later, a narrow verdict comes 0.4 ms after its acknowledgement
  (p50 2.7 against 2.3 ms), so that is all there was to win.
- **Answer before storing.** Storing first would add a second commit to every wait. A verdict follows from the log, so a
  new leader can get it again. Those that don't (`too_complex`, and alarms that were weighed against stale switches)
  are stored first.
- **A link to every log node.** Redirects and retries would add a timeout to each failover. With standing links the new
  leader speaks first, and a paused leader needs no detecting, since a higher term replaces it.

## Failover

On a quiet 32-core machine: `hopcheck bench peer --scale 0.1 --broad 0 --faults 0 --seconds 3`, at 20,000 changes a
second, three runs each. The figure is the longest wait.

| | runs |
|---|---|
| `--kill leader` | 187, 180, 183 ms |
| `--pause leader` | 201, 206, 196 ms |

The election is about 140 ms of that.

## The first bottleneck: decoded steps

The first version kept each step decoded, behind an `Arc`, from its position until its verdict was stored. To take the
engine out of the picture, 3 million changes that set routes to what they already were went through one `submit`.
`perf` on the leader showed no hot function, but a row of small ones at 2 to 4% each that did little more than touch a
step for the first time in milliseconds: answering, counting answers, committing, freeing. The ledger's thread had the
same shape, since it decoded a batch whole and then encoded each step again for its pages.

Now the leader encodes a step once, as it is placed, and frees it while it is still in the cache. Those bytes are the
log entry, the feeds and the window. The ledger decodes one step at a time and copies its bytes into the page.

| CPU per change (busy machine, load 28 and 59) | before | after |
|---|---|---|
| the leader's core, decoding and sockets | 4.38 µs | 3.23 µs |
| the ledger's apply thread | 2.00 µs | 1.36 µs |

The second run also had two relay threads in place of 32.

## The second: too many threads

Each node began with a runtime thread for every core. At 20,000 changes a second, a verifier's relay threads used 9 µs a
change, mostly in waking each other, against 12 µs for the replicas on those trivial changes. A verifier now has one.
A log node has four for requests, and [one for the leader and its links](commit-path.md).

The first commit that did the whole job (`baseline`) against both changes, in alternating runs on the quiet machine, with the same command as above and no fault.
The engine also got faster between the two, so the last two rows are not the hub's gain alone.

| offered | baseline: answered a second, p99 | after |
|---|---|---|
| 20,000 | 8.2, 6.2, 5.2 ms | 4.3, 6.1, 4.7 ms |
| 250,000 | 167,000, 138,000, 171,000; 1.5 to 2.8 s | 248,000 each time; 58, 58, 60 ms |
| 500,000 | 192,000, 180,000, 191,000; 5.5 to 6.1 s | 486,000 each time; 282, 384, 379 ms |

At 486,000 a second the whole leader process used 1.5 cores and a follower 0.7. The load generator was at 7.8 of its 8
threads, and the gateways at 3.3 of their 4 already at 250,000, so the limit had moved to the cost of each connection
([gateway-path.md](gateway-path.md)).

A wrong guess: fewer threads were expected to save the leader's CPU too. At 20,000 a second it went from 2.0 to 2.2
cores. Batches are whatever is queued, so a quicker leader just makes more and smaller ones. It uses less at 500,000 a
second than at 20,000, and its CPU at low rates says nothing about its limit.

## What is left

The leader's window holds 200,000 steps and is stored as a prefix. So a shard that stays over its capacity, as under one
hot prefix, fills it in the end, and then every sender is pushed back. Holding back only the changes for that shard
would have to happen before they get positions, where it would also hold their switches' later changes and make timed
ones stale. It wasn't built.

## Reference

The details that the manual leaves out, as of 413c3f24.

### The path of a change

1. A gateway parses the change, encodes it as the log will hold it, and passes it to the leader.
2. The leader holds it for `seq`, `after` and time, and then gives it a position. Whatever has been
   placed while the log was busy goes into the next entry, which follows the commit, or
   after 1 ms if that takes longer. Above 60,000 changes a second, entries are up to 5 ms apart, and
   [at the highest rates](leader-cost.md#reference) 15 ms.
3. Once the entry is durable on a quorum, the change counts as acknowledged, and is fed to the replicas of
   each shard that it touches. A route goes to the shards that its prefix overlaps. Groups, ports and edits
   go to all, and [filters](#where-a-filter-goes) to some or all. Every replica applies it. If it is [slow](off-the-line.md#reference), one judges it.
4. A replica answers for a span of positions: "all safe, except these". The first answer of each
   shard counts. When every shard has answered, the leader gives the verdict. It doesn't wait for
   earlier positions, so a slow step holds up only its own switch's later verdicts.
5. Every few milliseconds the leader logs the verdicts, as a mark and a list of exceptions. `watch`
   and repeats read them from there.

A verdict stands for the acknowledgement too, which is sent by itself only if the verdict takes over 2 ms,
or up to 50 ms on a busy cluster.

A verdict is given before it is stored, because it follows from the log alone. The exception is one that is `too_complex`, used
over a quarter of a [limit on work](../docs/engine.md#the-budget), or had help from another shard's witness. That could depend on caches, on timing and on where shards are cut.
So it is stored first, like a [timed alarm](../docs/time.md#verdicts), and for that it waits for no earlier step.

### Where a filter goes

A filter replaces whatever had its id, so the leader keeps a table of every filter's VRF and `dst`. It sends a filter only to the
shards in which it, or the one that it replaces, can match. It goes to all of them if:

- either leaves the VRF or `dst` open;
- the change is timed or gated, or the network has [rewrites](../docs/tunnels.md);
- the leader has yet to read the table from the ledger, which it does in the background after its first 32 changes of filters.

### Switches that every shard follows

A route that breaks a [premise](../docs/formats.md#premises) about sources, or about another prefix, casts doubt on packets for other shards' destinations.
`import` and the agent write those for `rp_filter`, `arp_filter` and destination NAT. Every shard keeps all the routes of such a switch, beside its own, at about 60 bytes each.

- Each change to those routes goes to every shard, and the gate treats it as conflicting with any other change.
- To build a replica, a log node reads all of its routes once more.
- If a switch gets its first such premise other than by the base or a resync, verdicts wait while each replica has that read.

### What each failure sets off

- **The leader.** Gateways and verifiers hold a link to every log node, so they hear the new leader
  at once. It reads the steps whose verdicts aren't stored, verifiers repeat their answers for those,
  and gateways send what is unanswered again. A change that was already placed gets its old answer.
- **A slow or paused verifier.** The other replica answers. The leader keeps up to 8 MiB of each
  shard's steps, and up to 104 MiB for one that lags or is being built, out of 384 MiB more in all. Past that, it catches up from a log node, or is rebuilt.
- **Every replica of a shard.** Changes are still acknowledged, and those that touch other shards
  are answered, until the leader's limits below are reached. The rest wait for a new replica.
- **A slow or paused gateway.** Its answers queue apart from other gateways'. If 32,768 messages
  pile up, the leader closes its link.
- **Everything.** The map is in the log, so verifiers rebuild the same shards, side by side.

### Limits

Past any of the first four, or while it places changes that another has released, the leader stops reading from gateways, which then stop reading from
their clients. Nothing is dropped, and `status`, `cut` and `watch` use links of their own.

| What | Limit |
|---|---|
| steps placed but not committed | 32,000 |
| steps since the first that has no verdict | 1,000,000, at about 130 bytes each |
| size of the steps that aren't committed, and of timed ones since the first that has no verdict | 64 MiB |
| repeats being looked up in the ledger | 100,000 |
| feed sent to one replica and not yet answered | 2 MiB, or 256 chunks |

A shard that falls behind delays the verdicts of the changes that touch it, their switches' later ones, and [the gate](gate.md#reference) while it judges one of them. Its backlog is in the ledger, from which the leader feeds it
once that is over 8 MiB. `watch` and pages go by position, so they wait for the slowest step, and a new leader has every shard answer again
from that one's place. Senders are slowed once it is a million steps behind, or their gateway's [limits](../docs/api.md#limits) are reached.

[Held changes](../docs/api.md#held-changes) never stop the leader reading, since any link may bring the change that they wait for. It tells the gateways to slow their senders.

A refusal whose ground may pass, such as a switch that the network lacks or a cycle, is logged before it is given. So is every refusal that makes a blind spot, in one entry with that. While that history is retained, it holds for copies
that a paused gateway delivers late.

Changes that arrive during a `load`, or after a failed one, are refused, since a verdict on half a base would be wrong.
