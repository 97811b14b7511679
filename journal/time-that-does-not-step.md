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
