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
