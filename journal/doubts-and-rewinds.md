# Where doubts are decided, and how the past is judged again

An alarm may rest on a switch whose reports are missing, or on the order of two changes that the clocks can't tell
apart. About one change in a thousand is unsafe, so whatever handles this shouldn't cost the others anything.

## Doubts in the log, or a second look

The first plan wrote the stale switches into each batch, so that every replica would reach the same `unknown` by itself.
It fell on paper. A change needs the changes up to twice the clock error *after* it, which have no position yet, so each
batch would have to announce them: 40 at the default error, and 2,000 with clocks 100 ms apart. Every safe change would
wait that long too. And a search for a firm witness among two million classes needs a limit, which makes its result
depend on where shards are cut. It was not built.

So shards judge as if the cut were true, and the leader has only the unsafe steps weighed once their neighbours are
placed. That verdict depends on timing, so it is logged before it is given out. The log gains a stamp for each step and
one small blob. A rewind is the same replay in another order, so the two share their code.

## Which close changes bear

Assuming that any close change on the header bears would be allowed, but one switch that makes a loop and mends it 100 µs
later would then never get `unsafe`. If no later change touches the witness, it stood one clock error after the change,
whatever the order of the earlier ones. If none of the unordered ones on either side does, it stood just after the change.
Either is enough. In a rewind, a finding that outlasts the close changes is confirmed.

## What the random traces found

8,000 random networks with 52,697 violations, changes 3 ms apart, clocks ±1 ms, stalls and failovers, against the true order:

| version | phantoms | missed |
|---|---|---|
| arrival order | 2,138 | 1,741 |
| first version | 0 | 32 |
| the checker accepts blame on a change within twice the error; other headers are tried across the close changes | 0 | 10 |
| an entry behind a filter of its own is followed as a root of its own | 0 | 7 |

I first took the step from 10 to 7 for too few candidate headers, and built a wider search. It changed no miss, and went
again. With exact clocks there were no misses from the start. The seven that remain are new only in the true order of
two changes closer than the clocks can tell: a header becomes wanted just before it is lost, or a standing fault clears
just before it returns. The next section is about those.

## Close pairs in the other order

Every rewind then also named the timed steps that came since the last one. A shard pairs each with the close steps on the
same headers, takes the earlier one back, and judges it after the later. It judges the later one first only if the
earlier may alter what is wanted, since otherwise what it makes and leaves standing is new by the clocks too. The
witnesses go through a rewind's usual trial, so a passing fault or a stale switch raises nothing, and suspicions and
failover needed no new state. Nothing stored changed.

The cost, on `HOPCHECK_WAVE=0.01,20000,2,1000` (39,653 changes, about 15,000 close pairs). These are debug builds on a
busy machine, where judging alone took 1.1 to 2.9 s, so each figure is time in rewinds over time in judging in one run:

| version | rewinding / judging |
|---|---|
| no swaps | 0.18, 0.23, 0.24, 0.59 |
| both orders of each pair, skipping headers that an audit shows clean, at most 256 pairs a rewind | 1.7, 2.1 |
| no audit; take back only the earlier step; the second order only if wantedness may change | 1.2 |
| and skip a pair if both steps were idle | 0.30, 0.47, 0.48, 0.59 |

The audit was a wrong guess. A fault has to stand for a swap to matter, but not one of 385 audits came out clean: one
rack loses every prefix all through the wave. They also took 4 ms each.

A step is *idle* if the sketch that judged it found the same outcome on both sides of every changed state, and no loop.
Judging works that out anyway. If the first step alters no outcome, the second meets the same outcomes with or without
it, so the order can't matter. Intents can turn on paths, so with any declared no step is idle, and the third row is
the cost to expect.

I first dropped a swapped finding whenever the clocks' order had one of its kind. That hid a second black hole on seed
2724, so it now applies only to the earlier step, where the two steps make one fault together.

On 8,000 random traces (62,133 violations), misses in true order went from 5 to 2, with no phantom either way.
[Every order of close changes](close-changes.md) explains those two, and what replaced the pairs.

## Costs that had to go

- **Comparing a whole class.** Weighing first compared the witness's class, as sets, across all switches. Under
  `larkspur`'s ACLs that was most of a verifier's time: at scale 0.1 with no broad changes the cluster answered 5,566 of
  20,000 changes a second. Trying the witness's own header first gave 16,557. Both on a busy machine.
- **Groups.** A late group change rewound the whole shard, and 2% of the wave writes a group. Most serve one route that
  the same change sets, which the engine can tell from its count of each action's users.
- **Judging twice.** A replica now keeps its unsafe judgements, and a weighing starts from them.

## Keeping reviews out of the verdicts' way

`bench larkspur --timed` at full size for 10 or 12 s, one run each, with builds on the same machine. The engine got faster
between the first two rows. Time in rewinds is by the wall clock, over all shards.

| version | verdict p50 / p99 | acknowledged p99 | time in rewinds |
|---|---|---|---|
| [inert steps](close-changes.md) skipped; an unwanted header counts as a stir | 3,604 ms / endless | endless | 326 s |
| unwanted headers idle; one graph for a whole rack's prefix | 594 / 5,144 ms | 210 ms | 88 s |
| rewinds keep to one replica; alarms weighed at their witnesses first | 45 / 169 ms | 139 ms | 51 s |
| a late step stirs only where something below it does | 43 / 131 ms | 65 ms | 31 s |

- **Giving a rewind to the freest replica was the worst cost.** That is the one that has kept up, so after a long rewind
  each replica was either rewinding or catching up.
- **A replica that lagged got slower.** It only applied the steps whose verdicts were stored, so it knew none to be idle.
- **A busy machine makes reports late.** Stalls account for under 1% of the wave, but shards were given 7 to 20% as late in
  runs whose acknowledgements were slow. Rewinds then fall seconds behind. In the third row's run one loop had no late finding
  two seconds after the wave, with the hottest shard's rewinds taking 3 to 5 s each. That is the likely cause, and it wasn't confirmed.

On a quiet machine, one run each:

| run | verdict p50 / p99 | faults answered `unsafe` | phantoms, missed | longest to a late finding |
|---|---|---|---|---|
| 12 s | 38 / 59 ms | 371 of 371 | 0, 0 | |
| 30 s | 41 / 179 ms | 892 of 894 | 0, 0 | 4.0 s |
| 12 s, no broad changes | 38 / 58 ms | 319 of 319 | 0, 0 | 0.4 s |
| 12 s, the leader killed | 38 / 200 ms | 356 of 356 | 0, 0 | |
| 18 s, a verifier killed | 51 / 1,170 ms | 532 of 536 | 0, 0 | 1.9 s |
| 10 s, clocks ±50 ms and the setting to match | 92 / 191 ms | | the check didn't end in 50 s | |

The last column may include a wait for another stale switch. The 30 s run's slow seconds weren't looked into. With a
verifier dead, some shards have one replica, and their verdicts wait for its rewinds.

What is left is mostly broad steps. A rewind of one address takes back every default route, port and wide filter since
the late report's time, and the engine keeps all its prefixes' charts in step with that. One rewind with 41 steps to judge
took 1.6 s, over 8.5 s of the log. [What rewinds cost](rewind-costs.md) goes on from there.

## Reference

The details that the manual leaves out, as of 413c3f24.

### The parts

| part | job |
|---|---|
| `order::Sequencer` | Holds changes for `seq`, `after` and time, and logs each with a stamp: its time, and how late it is |
| `order::review::Reviewer` | On the leader. Decides when to weigh an alarm and when to rewind, and turns the replies into verdicts and notices |
| `rewind::History` | In each replica. Keeps what takes each stamped step back, and replays a scope in time order and in the other allowed orders |
| `engine::doubt` | Finds the witnesses that hold whatever the doubted tables really say, follows findings from state to state, and says where packets can go in any mix of changes |
| `truth` | Counts phantoms and misses against the true order, for the tests and for `bench --timed` |

Shards judge each step as if its cut were the truth, so safe changes pay for none of this.

- **Weighing an alarm** means looking for a witness that [nothing bears on](../docs/time.md#verdicts). It tries the first witnesses in their own shards, and asks
  the others only if those are doubtful. The result depends on which reports have come by then, so that verdict is logged before it is given out.
- **Rewinds** start five times a second. In a busy log, narrow suspicions have rewinds of their own.
- **Both run in the verifier's [pool](off-the-line.md#reference),** on a snapshot of the replica's tables and history. So the replica goes on applying steps, and nothing has to be redone afterwards.
- **For a failover,** the leader logs the roster of sources and how far its reviews have got, each with its format. Its successor reads the window back from the ledger,
  with the time of the last step before it. It knows a source whose resync skipped numbers, or may have replaced a lost report, only up to its last change before that.
  The log doesn't say when a switch became a source, so that goes for any switch that has been one since its resync.

### What makes a witness doubtful

| what | bears on a witness if |
|---|---|
| A stale switch | it made the change; or the witness's paths use its rules or ports; or every path that makes the header [wanted](../docs/verdicts.md#findings) does; or, for `cuts off`, any path from the entry does |
| A change within twice the clock error | it touches the witness's header at such a switch, and the finding could be absent in some order that the clocks, `seq` and `after` allow |

A late report's cut also has changes that were installed after it. Its witness is sure if nothing bears on it as of that whole cut, or as of an earlier time after which those changes leave it alone.

### How a doubt ends

Every suspicion ends in one of these lines. A rewind that takes 30 s longer than the rewind window is given up, and its changes are `unchecked`.

A line about an edit or new intents has their position in `edit`, and no switch. These lines are durable, and may repeat. A new leader gives the sources that it hasn't heard a whole rewind window before it lets a suspicion expire.

Changes are kept for rewinds only while some switch is a source, and for the rewind window after that. A report that is dated before a change which isn't kept
is judged on its cut, and gets an `unchecked` line. That takes an untimed change from before the first source, or a window that has just been widened.
To avoid it, have a switch report its progress before the untimed changes begin.

A report older than the rewind window is placed and judged like any other, but the past isn't judged again for it. Its
verdict has `"unchecked": true`, which counts as unknown in an exit status and in JUnit.

Such a report is followed by an audit, and so is each change with an `unchecked` line or an expired suspicion. Once its switch has caught up, the headers that it touches are audited, and a fault
that stands among them is shown as a late finding with `"audit": true`. It may have another cause, so it pages only as a
[root cause](../docs/faults.md#alerts) does. It is `expected` if the report's `expect` holds all of it.

### Other limits

- If a change's first witnesses are doubtful, the search for others stops after 1,024 of the equivalence classes that
  [the engine](../docs/engine.md) can't rule out, and sooner on a large network. With more than 5,000 filters in a shard it tries
  one header of each class. Of an intent, only the first witness is tried. The change is then `unknown`, and a late
  finding follows.
- A suspicion is looked at again when a switch that its first witnesses rest on has caught up. Once 2,000 changes have followed it, other
  witnesses are sought twice a second. For a change as wide as a /8 it is only after 6 s, each time that it is twice as old, and as the rewind window ends, so its late finding can be overdue.
- Audits of unchecked changes get only a twentieth of the time.
- Verdicts come first. While they are over 250 ms behind, rewinds get a quarter of the time. While over 2,000 late reports come a second, the next rewind waits up to 2 s for the rest.
  Late findings are then later.
- Sorting a backlog spares it rewinds for lateness, but its close changes are still tried in every order, in one long rewind. Other late findings wait for that.
- A change that would close a cycle of held changes costs a search of that cycle each time that it is sent.
- Each replica keeps the timed steps of the rewind window in memory, at about 200 bytes each. Of the last 65,536, those that a rewind has read take
  about a kilobyte. A new replica replays them all before it answers.

### When late findings are overdue

- All changes for a shard's rewritten addresses, and for their targets, are taken to bear on each other. In a fast wave on an overlay many are then [unchecked](../docs/time.md#crowds). Past 2,048 ranges of such addresses
  the narrowest gaps between them count too, and past 65,536 prefixes, counting those of recent changes, all addresses do. An audit lists what stands for wanted headers in every case.
- **Under a heavy load, a late finding can be overdue.** It is due within a second of the last report that it needs. One that confirms a suspicion about
  a narrow change has a queue of its own, and takes a few hundred milliseconds. Any other waits for the rewind under way and then for its own, and at full size
  a busy shard's can take a second each, until the shard is split. [Performance](../docs/performance.md) has the delays.
- **On cores that are too few for the load, any late finding can be overdue.** Rewinds give way to verdicts, and `watch` shows a finding only after the verdicts of the changes before it.
- An untimed change during a backlog makes late reports of the changes in it.
- After a change of leader, late reports are placed only once the rewind window has been read back.
- If many switches really are silent for a while, their changes come back as late reports. After half of a full-size wave's switches were silent for 7 s, the rewind took 14 s.
- A rewrite with a new target has its shard [built again](tunnels.md#on-a-cluster), so that it can still rewind. At full size that holds the wave up for over ten seconds, once.
- With clocks 100 ms apart, 4,000 changes of a full-size wave are close to each one. The busiest shards' rewinds then need about a core each, so late findings
  can take seconds. About one change in 700 is [unchecked](../docs/time.md#crowds).
