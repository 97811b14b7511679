# What a narrow step costs the verifiers

## The problem

With [slow steps off the line](off-the-line.md), plain `larkspur` took 5.0 cores of verifiers where 0.6.0 took 2.8. At scale 0.2, 0.6.0 held 400,000 changes a second on 10 cores, and we answered 138,000 on 19.
Both replicas woke for every batch and judged it, and each had cold caches. And about one step in twenty met a standing fault, and was searched.

## The engine

One copy of 15 shards, in one process: `larkspur` 9701 at scale 0.2, one second of 400,000 changes. The machine was overloaded, so trust only the ratios.

| each on top of the last | CPU seconds in order | in the pool |
|---|---|---|
| Before | 11.6 | 13.0 |
| Searches of up to 4,000 units run in order | 16.7 | 11.2 |
| Leaks are remembered, and sidesteps cleared | 13.8 | 0.9 |

**Searching in order gained nothing by itself here.** It spares three snapshots in four, and on a cluster the wake-ups that go with them, which one process doesn't pay. It wasn't measured alone on a cluster.
The first form also took broad steps and fresh faults, and held shards for 10 to 16 ms, whatever its budget. Those go to the pool again.

**Leaks.** Whether a leak is even takes a look at every switch. The answer was remembered on the snapshot that took the look, and dropped with it. So every later step beside that leak looked again: a fifth of the pool's time.

**Sidesteps.** Most of the search went into a far rack changing its uplinks for a /22, in which one /32 has a fault in one plane. The core argues about the changed switch, which still reaches the fault,
so it followed each ACL entry on the way there: 30 to 120 cubes. The proof now argues about the next hops that came or went. That cut the searches' work from 195 million units to 28.
At full size the first form cost too much itself, since each uplink leads to some 70 switches. It now stops at the height of the lowest site, and takes one path where one will do.
In the profile of a full-size wave, sidesteps and searches in order then fell from 6,500 samples to 1,600, while the upkeep had 7,000 to 8,000.

Seven bugs were planted in the first form, and brief comparisons caught five. They missed the guards for filters that forward, for which a case was written, and for switches without U-turns.
In the final form they caught a floor that is too high, but not the loss of its guards for closed flows and for steered states. Those two, and the one for U-turns, rest on a second reading alone.

**What failed:** the same argument for links that go down or up, [as a patch](../experiments/sidestep-links). A dying spine deferred as many steps as before, and cost no less.

## Feeding standbys

A standby now gets only what its judge has been through, every 15 ms, with the answers. If the judge is late, the standby gets everything, as before.

| when is the judge late? | what happened |
|---|---|
| After 2 ms, or 40 at high rates | In the fleet tests every slow step was judged twice. A standby that is fed less always seems quicker, so it took over, backlog and all |
| By the bytes now under way | A paused judge earned patience from each new feed: 25% twice, against the test's limit of 12% |
| **Each feed is due 1.5 ms after it is sent, and 3 µs for each byte then under way** | Passes. Steps that a healthy judge was given stay its own |

The price: a judge that is a few times slower than its partner is no longer outrun, so long as it stays within that allowance.

The first draft could **lose steps**. A judge may stop inside a chunk, and the standby was then told that it had everything up to there. That was found by reading, before it landed, and has a test.

## On a quiet cluster

32 cores, in turn with 0.6.0, one run each, on seeds that weren't tuned on. Answers were checked against the labels only, and none was wrong. The build also had the replay without bursts.

| | p99, ms | acks' p99 | longest | verifiers' cores | leader's |
|---|---|---|---|---|---|
| `larkspur` 9702: 0.6.0 | 6.2 | 6.0 | 26 | 3.0 | 1.7 |
| now | 8.8 | 7.8 | 42 | 3.0 | 1.9 |
| `mesh` 9702: 0.6.0 | 5.9 | 5.6 | 19 | 2.8 | 1.6 |
| now | 8.6 | 8.1 | 70 | 2.8 | 1.9 |
| `larkspur` 9704, a verifier killed | 8.4 | 7.8 | 43 | | 1.9 |
| `larkspur` 9701 (tuned on), a spine dies; it was 536 | 112 | 36 | 1,050 | 5.4 | 1.7 |

Offered 400,000 a second for 4 s at scale 0.2 (9703), 0.6.0 answered 381,000 on 9.8 cores, and we 251,000 on 9.4.

**A wrong guess:** that the p99 would follow the verifiers' cores. The cores are level and the p99 hasn't moved. Most of the gap comes before the acknowledgement, in which no verifier has a part. Its cause wasn't found.
Two suspects are the leader's extra quarter of a core, and the pool's bursts taking cores from it.

At the highest rate, one shard has about a quarter of the work in order, and a third of that is naming and searching suspects. The rest is writes to the tables and the proof's upkeep, with no large item.
