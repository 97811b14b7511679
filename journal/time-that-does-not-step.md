# A time that doesn't step

**Invariants:** the time that sources measure doesn't follow a step of the nodes' clocks. And a source's lateness is believed only if something shows that its clock is on that time.

## The problem

[One measured time](one-measured-time.md) left five cases with a false or missing late finding, each with most nodes' clocks wrong. Three had one cause: the cluster's time jumped with the clocks, and sources followed one by one, or never.
In the other two, a lag was believed with no proof: for 30 s after a restart, and when sources that measure outvoted the others.

| case | test in `crates/truth/tests/time/clocks.rs` | before | now |
|---|---|---|---|
| Set back in a backlog, a leader's death after a jump, and a jump in a `replay` | `sources_that_measure_lose_nothing_when_the_nodes_clocks_are_set` | 258 of 400 differ, with the step put back | The very lines of right clocks |
| Fast, while a few sources don't measure | `fast_nodes_mislead_nobody_whichever_sources_measure` | 64 of 400 wrong | None wrong, and 28% need no `unchecked` |
| Fast after a restart | `nor_do_nodes_that_come_back_fast_from_a_restart` | 17 of 100 wrong | None wrong |

Each passed 2,500 seeds.

## Options

| question | weighed or tried | chosen |
|---|---|---|
| Following a step | Slewing. Agents measure every 10 s, which allows 100 ppm, or 14 months for an hour. Creeping toward a wrong time would also put right clocks behind with no sign | Steps up to `max_wait_ms` are slewed. Larger ones aren't followed while any source measures |
| Clocks that are put right | Never stepping. A source with a right clock would then be ahead for good, and be dated by arrival | A step forward is taken once such a source shows. A step back never is, since a source that is behind can be doubted and one that is ahead can't |
| Handing the time on | As a lead over the nodes' median. Two nodes see a step at different moments | Followers measure the leader's time by the pings, as gateways do |
| A restart's lag | Doubting it at once, which makes a plain backlog `unchecked` | Overtaken reports wait for the backlog's end, for 30 s at most |
| A slow link or fast nodes | Doubting each source that was never level | Only if most of those that don't measure never were |

## What failed

- Reports first waited after a restart even among sources that measure. 8 of 2,500 traces were wrong: the wait sorted reports of two times by their dates, and so hid that one had overtaken the other.
- A new leader was first told only of doubted sources that had a recent vote. 3 of 2,500 traces were wrong, since a backlog's repeated reports give no vote.
- Reports first waited after any change of leader with doubts, so some weren't placed for 30 s.

## Cost

- Clocks that were fast and are put right under running agents leave the cluster's time ahead. Sources that don't measure stay stale until the agents have signed off or the log nodes restart.
- After a restart of all log nodes, agents' changes that are overtaken on the same packets are `unchecked` even with right clocks.

## Left

Nodes that come back *slow* from a restart, into a backlog that never ends: 17 of 100 such traces are wrong. Until one report has been prompt, a delay that equals the error looks like no delay.

By reading, fast nodes can also still misorder a stalled agent's change with a later one of a source that doesn't measure, since neither overtakes the other by its date.
To doubt that would make every late report `unchecked` beside one slow link and one dead agent, with all clocks right.

## The promise check and audits

The check refused any audit of an untimed change. The manual is right: such a change can be `unchecked`, in a crowd or beside a lagging report, and then only its audit shows a fault that still stands.
The check now wants a line that says so, witnesses that stand on a cut of the log with the audit's `seqs`, and a true state for each fault in the ring. Three new lies test it, each made from an audit that it must first accept.

## Reference

The details that the manual leaves out, as of 413c3f24.

### Sources that don't measure

Sources that don't measure are held against the cluster's time:

| most of them are | what happens |
|---|---|
| ahead | Delay can't make a clock look fast, so the cluster's time moves up to theirs. It comes down when their clocks step back, or after ten minutes level with the nodes' |
| behind | It may be a backlog, so they are stale for as long as it lasts, and the [gate](../docs/blind-spots.md) waits for them or answers `unknown`. Timed changes are still put in order |
| behind, and have never been level | It may also be that the nodes are fast, however many other sources measure. So a change that is untimed or from a source that measures is `unchecked`, with the reports about the same packets that are dated inside the lag |

### When most machines' clocks are set

While any source measures, the cluster's time doesn't jump with them. It runs on at the same rate, through changes of leader too, so those sources lose nothing.
`status` shows the difference, which ends once they have all signed off, or all log nodes have restarted together. Sources that don't measure are affected meanwhile:

| the clocks were set | a source that agrees with them |
|---|---|
| back | It is stale. Its changes are `unchecked` where another source's changes to the same packets fall inside the difference |
| forward | It makes the time jump after all, and agents follow within 10 s. Until a source has, its changes are `unchecked` in the same way. `replay` never does, so start it again |

### After a restart of all log nodes

The time then starts afresh from the machines' clocks, which may have come back fast. If no source measures, late reports wait until most sources have caught up, for 30 s at most, after which the sources count as never level.
A source that measures could catch up just by measuring again, so with such sources nothing waits. Until a source has caught up, its changes are [doubted](doubted-spans.md).
[Sign-offs in an outage](sign-offs-in-an-outage.md) has since narrowed those doubts.

### Wrong clocks

A single switch whose clock is plainly wrong holds up nobody, and `status` names it:

| its clock | what happens |
|---|---|
| is ahead by more than `--max-wait-ms` plus twice the clock error | Its changes count as installed when they arrive. Alarms that rest on it are `unknown` at first, and then confirmed by late findings |
| steps back | Likewise, for the changes that it dates before its own earlier reports. It is waited for once, as in a stall, and is then stale |
| is behind | It is stale. If by more than the rewind window, its changes are `unchecked` too, and alarms that rest on it stay unconfirmed |
