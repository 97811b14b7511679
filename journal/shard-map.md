# Moving, splitting and merging shards

## The problem

Verifiers come and go, tables grow, and traffic is uneven. Ranges must follow with no wrong or missing verdict, even if
a verifier or the leader dies halfway.

## Options

| | Cost of a split | What a death halfway leaves |
|---|---|---|
| Split a replica's engine in place, and ship half to another verifier | little, if it stays put | a half-shipped state, with a protocol of its own to repair it |
| Many small fixed ranges, only ever moved | none | nothing special, but each range copies the network and every filter, and judges every broad change |
| Build new shards from the ledger beside the old, then switch | streaming the range again | the old shards, still serving |

The second fails on the copies: a verifier with one empty shard of `larkspur`'s network took 61 to 63 MiB, against 22 with none.
The third was built, because it is the same code as starting a replica, which has to exist anyway. A seventh of
`larkspur` took 5.5 to 8.6 s to build with 14 under way at once, on a busy machine. At a load of 68 on its 32 cores,
`up` was ready 12 s after a restart of every node, and at 80 a killed verifier's replicas were back in 13 s.

Two rules make it safe, and the map in the log then decides no verdict:

- A step waits for the shards that were serving when it was routed, and those always cover every key once.
- Every shard is fed every step that touches it for as long as it exists. The first draft stopped feeding a shard once it
  had been replaced. But the map entry that replaces it may be lost with the leader, and the next one would have resumed
  replicas that claimed a position and lacked its steps.

`crates/cluster/tests/fleet` kills, pauses and restarts verifiers and replaces leaders, twenty times as often while a
split is under way, and compares each verdict given and stored with one engine that holds everything.

## What real machines showed

Verifiers had a 2-core machine each, and log nodes and three gateways 8 cores each. Traffic went through TLS and
user-space tunnels with a round trip of 2 ms or more, and the machines' processors differ by up to a factor of two. The
workload was `larkspur` at scale 0.25 with no broad or unsafe changes. One run each.

**Splitting a cluster that is busy everywhere makes it worse.** The first rule was "split a shard over 60% of a core".
With two verifiers at 12,000 changes a second both shards passed that, four replicas were built on cores that had none
to spare, and the p99 went from 32 ms (at 8,000) to 661 ms. A shard must now also be 1.4 times as busy as the average
thread. With that rule (at 1.6) and a newer engine, the same cluster held 12,500 with a p99 of 44 ms.

**Waiting for calm meant never splitting when it mattered.** One `submit`, as fast as it would go:

| verifiers | first 15 s | over 55 s | shards by then | replicas' load, mean and highest |
|---|---|---|---|---|
| 2 | 21,600 a second | not kept | | 0.52, 0.94 |
| 4 | 23,900 | 24,700 | 6 | 0.40, 0.97 |
| 8 | 45,800 | 40,100 | 8 | 0.24, 0.86 |
| 16 | 95,400 | 106,200 | 26 | 0.23, 0.76 |
| 32 | 130,100 | 97,200 | 34 | 0.09, 0.74 |

That is 38% of linear at best from 2 to 32. Shards were cut by size, one had several times its share of the traffic, and
it wasn't split. The wrong guess was that the threshold was too high, and lowering it (the second column of rates)
changed nothing. Watching `status` on one machine showed the cause: reshaping waited for every replica to have caught
up, and under overload the slower replica of the hottest shard never does. All the new replicas also landed on the same
two verifiers, because the shard being replaced still counted against the other two.

A replica now counts once it has been at work for 3 s, and new shards are placed by the load that they will take over.
On one busy machine, with four verifiers and scale 0.05, the rate stayed near 50,000 a second for 12 s before the first
split. Afterwards the first came within 2 s, and the rate rose to about 150,000 as the shards went from 4 to 9. The table
above is from before this change.

Open loop, with a connection for each of 3,265 switches, the same machines held these with a p99 under 100 ms. Each
sweep was ended by its time slot or by the one machine that played the switches, so they are lower bounds.

| verifiers | rate | p99 |
|---|---|---|
| 2 | 12,500 | 44 ms |
| 4 | 15,625 | 71 ms |
| 8 | 31,250 | 61 ms |
| 32 | 50,000 | 80 ms |

At 100,000 a second that machine's tunnel used 95% of a core and its TCP had by then resent 87,000 segments. Waits reached 25 s and
9,610 changes were unanswered 15 s after the wave, while the replicas that were sampled used 8 to 18% of a core.

## The leader's fan-out

In that last run, with 32 verifiers and 64 replicas, the leader's four relay threads used 1.5 cores in all, TLS included,
and a follower's whole process 0.45. A step is encoded once and copied once for each shard that it touches. The rest
goes by batches, not steps: one message to each replica touched, and one write to each verifier. Batches grow when the
leader is busy, so this cost limits itself. An attempt to measure it against the number of shards on one machine is left
out, since a load of 119 had made the batches half a second long.

What every replica copies is the other cost. A verifier with two replicas had 161 to 215 MiB among 32, and 506 MiB
among 2. So about 70 MiB of each replica is not its range, at that scale.

## A leak into a large VRF

`larkspur+leak` stopped every verdict. The guess was that one shard can't keep up with a whole VRF. A profile showed that it
hadn't come that far: it was still taking the VRF in. Each message of tables was applied as a step, so the proof was mended again and again on a
VRF that was half there, with marks for the routes that had yet to come. The leader was far from its limit of a million steps, so the
acknowledgements may not have stopped at all: their figures turn endless exactly where verdicts are missing. We didn't check how `bench` counts them.

A replica now counts the rules as they come. Past 20,000, and a 32nd of the routes that it holds, it is built again with them, as it already was for a
timed change. The 32 is an estimate from the runs below, and wasn't tuned. Scale 0.1, 4,000 changes a second, the whole cluster on four busy cores, one run each:

| version | seed | waited after the wave | unanswered of 56,000 | p50 | the leak's verdict | a verifier |
|---|---|---|---|---|---|---|
| Applied as steps | 1 | 10 s | 44,497 | endless | none | 830 MiB |
| Built again for any /0 | 1 | 10 s | 2,509 | 4.6 s | 8.4 s | 600 MiB |
| Applied as steps | 5501 | 45 s | 35,235 | endless | none | 3.2 GiB |
| Built again by count (chosen) | 5501 | 45 s | 0, and 2 `too_complex` | 6.3 s | 26 s | 490 MiB |

The length of the prefix lost because a /8 can hold as much, and a /0 can be empty. Dropping the proof while the rules come, and proving once at the end, wasn't built.
It would still write routes one by one, but it would also serve the gate and dry runs, which must stay at their position and so still apply a mirror as steps.

What is left: the build takes 8 s here, all verdicts wait for it, and it grows with the VRF. Broad changes beside the leak are then searched prefix by prefix, for
seconds each. Full size wasn't measured. To have no pause, the shards of the target would have to judge the leaked packets, each for its own range.

### Through the gate, a dry run or a plan

By reading, all three stalled the cluster, since the replica fetched the VRF on its own thread. Only the gate did, when we ran it. A dry run pinned one
replica and was never answered, but its partner took over the feed. The gate reserves every destination for such a round, and for twice as long after each lapse, so even acknowledgements stopped.

Scale 0.1, 1,000 narrow changes a second for 30 s, eight shards, the whole cluster on three cores of a busy machine. The leak is sent 4 s in. One run a figure:

| the leak | version | its answer | the wave's p99 | its worst second's p99 | unanswered of 30,198 |
|---|---|---|---|---|---|
| Gated | before | none in 40 s | endless | endless | 22,349 |
| Gated | after | 8.2 s; 16.8 s | 410; 444 ms | 665; 740 ms | 0 |
| Dry run | before | none in 40 s | 18 ms | 25 ms | 0 |
| Dry run | after | 10.6 s | 20 ms | 35 ms | 0 |
| Plan | after | 14.1 s | 27 ms | 42 ms | 0 |

`bench` counts one wrong answer in each gated run, for the change of the wave whose `seq` the leak took. In the slower run, both replicas fetched in turn.
Four changes made this, and they weren't timed apart:

1. **A question's tables go to a fork** of the replica, on another thread. The replica never has to drop a mirror, so that code is gone. The fork is kept, and follows the log, because a plan asks many times and the gate at least twice.
2. **The proof is dropped while many rules come**, and made once at the end. That replaces the rebuild by count, and lets a fork stay at its position. Only rules that are new to the replica count now: every fetch also brings all filters again.
3. **A gated rewrite leaves the line** once its round is 100 ms overdue, and comes back when that round is answered. A rehearsal before every new target lost unbuilt, since 256 tunnels that share one round would each have had a fetch.
4. **The replica takes over the fork's tables** when the step is recorded, so its partner loads while it serves. It can't for a stamped step, whose rewinds need a history of the mirrored tables. A fork could keep one, from its last fetch on. That wasn't built.

To give the leader the target early, and let the replicas themselves mirror it, lost too. A leak that is turned down would go on costing as much, and after a failover nobody would feed those mirrors.

**The wrong guess** was that the second change would shorten the stall for a leak that comes as a report. The rebuild had proved once already.
With `--incident leak` at 3,000 changes a second, the leak's verdict took 14.3 s before and 12.7 s after, which is within this machine's noise. 2,048 and 586 of 42,548 changes were unanswered 40 s after the wave.
The shard's profile is flat: about a third writes tables, and a third proves.

What is left:

- That stall, for reports and in timed clusters.
- Reports wait while the gate judges the leak: 0.7 s here, and it grows with the VRF.
- The pools take 40% of all processor time in the incident. A sweep gives up at any layer that has a rewrite, which is probably why one safe edit of a group takes 1.7 s even at scale 0.01.
  Sweeps that follow a `lookup` would come next. Without them, full size isn't likely to keep up, however the leak is sent.

## Reference

The details that the manual leaves out, as of 413c3f24.

### Placing and levelling

There are as many shards as the verifiers have threads for, but none lighter than 100,000, where a rule weighs 1 and an equivalence class 16,
unless a verifier would be left idle or the load needs more. `shards` in the cluster file sets the number instead. A verifier's
`threads` defaults to its share of the machine's cores, and at most 10.

**Placing** gives every verifier as many replicas for each thread, and keeps a shard's replicas on different `machine`s. The
replicas of a verifier that has been silent for 4 s are built on the others.

**Levelling** decides where the addresses are cut. Twice a second each replica reports for how much of the time it was busy, and
samples of where its changes and its rules lie. Waiting for a core counts as busy, so an old processor, a CPU quota and a noisy
neighbour all show as a slower verifier. A shard's **cost** is its busy time against the average, which counts as at least 22%, or its weight against 2.5 times the
average if that is more. The leader works out the lowest cost that all shards could stay under, each sized for its own verifiers.
That cuts a new base by weight, and follows the load from then on.

- It acts once a shard has cost 1.2 times that for 3 s, if the shard is over 30% busy or too heavy, or more shards are wanted. Right after a cut it takes
  1.45 times, which wears off in a minute. It merges once there have been too many shards for a minute. It waits while the verifiers' machines are over 87% busy, since building would only add to the work.
- It rebuilds the costly shards, and as few of the idlest as will make room for their parts. So the number of shards, and their memory, stay the same.
- No cut can share out one prefix. A prefix with more than a shard's share of the work gets a shard of its own.

A verifier that is at work builds new replicas at a low priority, one at a time for every ten threads. They are fed like any other until they take
over, so on machines with little to spare, waits rise to several hundred milliseconds for 5 to 10 s.

Nothing is changed in place. A new replica streams its range from a log node, preferably a follower,
catches up, and follows the leader. Only then is an old one dropped. New shards are built beside the
ones that they replace, and take over between two positions. So a move needs memory for both copies
for a moment, and a death in the middle of one leaves the old replicas serving. Under overload, a
replica that still lags 3 s after it was built is accepted, if another of its shard has caught up.
