# Timed backlogs

## The problem

Both gateways of a cluster with 6,000 sources were frozen for a second. In one run of three it recovered, in one it relapsed, and in one
44% of the wave went unanswered. Thousands of late reports were under review, and rewinds had the verifiers' cores.

The first guess was that the backlog took longer than `--max-wait-ms` to drain, so that the wait ran out. Reading `Sources::advance` showed
something worse. As the freeze begins, the wait for the last time heard of runs out, and nearly every source is a few milliseconds short of it.
They are all stale then, and none is awaited. On the thaw the first source to report is the only one that counts, and the watermark jumps
to the present with no wait at all. Every change in the backlog is then a late report, and their rewinds delay the gateways again.

`crates/order/tests/backlog.rs` has it without a cluster: 1,000 switches, a change each millisecond, and gateways that read at a bounded rate.

| | late changes before | now |
|---|---|---|
| Gateways frozen for 1 s, and slow for 1.5 s more | 1,233 | at most 10 |
| Half of the switches unread for 150 ms in every 300 | 1,139 | at most 30 |

## The options

Only the last was built. The others failed on paper.

- **Stop the clock while the service is late,** by a gap in the leader's rounds, a silence of all sources, or reports that tell of changes not yet read.
  That is three detectors, and none sees one gateway that keeps losing its core.
- **Gateways say how far they have read.** They don't know what waits in their sockets.
- **Leave the order alone and make rewinds cheap.** A late change is always dearer than one on time, so load would still feed itself.
- **Count who would be left behind.** Switches stall one by one, so a crowd is the service's own doing. One rule covers every cause.

The last has a price. If one source in 16 really does fall silent at once, the others wait 200 ms longer than `--max-wait-ms`, once.

Two details came from working through the timed wave's own stalls. A rule of "wait while silent sources keep returning" never ends, since 20 stalls
end each second. So the crowd has to move at a rate that single stalls can't reach. And a crowd crosses the deadline over 30 ms or so, a few
percent in each round, so sources that were only just passed count toward it.

A third came from a busy host, where the wave's p99 was 243 ms against the old build's 117. A crowd was always a little late there, and each switch that really
stalled then held the watermark for the full 200 ms. Now one that has been silent half as long again as the rest of the crowd is passed.

## At full size

On 32 cores, one run each. `mesh` had its cluster on 16 of them, and both gateways frozen for 3 s of a 20 s timed wave.

| | 0.4.0 | now |
|---|---|---|
| Most late reports under review | 48,898, and 21,186 as the wave ended | 336 |
| `unknown` verdicts | 57 | 4 |
| Overdue late findings | 36 | 0 |
| The verifiers' CPU time | 138 s | 101 s |

An undisturbed timed wave on `larkspur` had a p99 of 60 ms with both, in the runs that had the machine to themselves. With every node starved of CPU for 8 s nothing
collapsed, but the p99 was back under 100 ms for good only after 18 s, against the 4.6 s wanted. The cause wasn't traced.

## What is left to rewinds

A crowd that was really silent still comes back late. Rewinds then wait for the flood to end, take a quarter of the time while verdicts are behind, and
rest when they have to wait for a core. A lower priority for their thread would be simpler, but it is the thread that judges, and Linux doesn't let it rise again.
At first every rewind rested. On a host with a load of 60 on 32 cores, 5 late findings of 10 were then overdue, though the load may be to blame for that. Now only those that have had 300 ms of a core rest.

Rewinds that fall further and further behind would keep the past without bound, so their oldest steps are given up as `unchecked`.

## Rewrites and intents

One NAT rule made every step of its shard touch every header, and one intent made no step idle. In a wave at scale 0.1, 19,000 changes were `unchecked`.
A header that no rule rewrites never leaves its destination, so for it nothing has changed. The rewritten addresses are now one piece of a rewind, in which
the old, wide reading holds, and the rest are judged as if there were no rewrites. Following each rewrite to its own targets would be finer, and
would help overlays, which still take the wide reading. It wasn't built. A wave at that scale now has none unchecked. At full size the new rule still stops the wave for 16 s, most likely while its shard is built
again with the target's tables. Loading those into the running replica would be quick, but its history lacks the earlier steps that wrote them, and doing a `clear` again would lose them.

## Reference

The details that the manual leaves out, as of 413c3f24.

### When a backlog is waited for

Switches stall one by one. So when many fall behind together (one in 16 of those that report progress, and at least 32),
it is the service that is taken to be late, as after frozen gateways or a paused leader, or on a busy host. Changes then wait while they
catch up, and the **backlog** is sorted and judged once, with no rewinds. If they get no further for 200 ms, plus a quarter of how far behind they are (up to 2 s), they are stale after all.
So they are if they are still behind after 90 s or a million waiting changes.
