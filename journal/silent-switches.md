# Silent switches, and alarms without progress reports

## Silence

A source that had been silent for the rewind window was dropped, and its tables were believed again. With an agent killed and its router changed, the gate
recorded a real loop as `safe`. That timeout also hid three faults, each of which would have become a switch that is stale for good, or one trusted wrongly:

- A sign-off that a leader died with was never sent again. Gateways now repeat their last sign-offs to each new leader, and the roster drops those that it has seen.
- The end of a submitted file signed off a switch that had an agent. It now ends only a source that has sent no progress reports.
- The set of sources was logged after the changes, and not at all until a new leader had read the window back. It is now logged first, in pages of 128 switches.

An administrator has two words. *Retire* is an event: it signs the switch off and forgets its refused reports, and any later report makes it a source again.
*Vouch* is a state with an end, which covers whatever happens meanwhile. One command with an optional end was the other option, but a switch that is
trusted without end while it sends reports is the fault that this was to mend.

## No progress reports

Two timed changes, sent in reverse as two requests, got a final `unsafe` for a state that never existed.

- **Hold every such change for `--max-wait-ms`.** Both would be `safe`, but each safe change would wait too.
- **Hold only alarms,** and judge one again if an earlier change comes later still. This was chosen.

Which alarms wait was first guessed on the leader: a loop by its hops, and any other kind if any switch reported no progress. But in a generated wave 12 switches
of 1,892 never report, so every black hole waited. Now the shards are asked, with those switches doubted like stale ones, and only an alarm that isn't firm then waits.

## Held changes

With two log nodes paused for 40 s, 80,000 changes tied by `after` came as one backlog for each gateway. The search for cycles was long in both directions, for each of them.

- **Search later, in batches,** is linear, but a refusal must come before the `seq` is sent again, and `check` would have to know when to search.
- **Keep a topological order,** and search only between the ends of a wait that contradicts it. This was turned down [once](black-box-check.md), since mending the order can move every
  change. With a search from both ends in turn only the smaller side moves, which bounds the total by the 1.5th power of the waits. 60,000 changes in five orders of arrival, random
  among them, take about two seconds in all in a test build.

On a loopback cluster, with 2,000 such changes a second for 55 s, the old build had answered 9,631 of 110,000 by 40 s after the pause. Now all are answered, and waits are under 100 ms again 1.1 s after it.

## Cycles that only another order has

A loop's finding can last while its cycle changes, and the first cycle may turn on the order of two close changes. Reporting only cycles that last, or that every order has, was
tried on the four seeds known to show it. It had no phantom, but missed a real loop in seed 23002701: the order in question may be the true one. So such a witness is
used only if no cut has a better one, and the finding then says `unsure_cycle`. Three of the four seeds still show a cycle that never was, and each says so.

## Reference

The details that the manual leaves out, as of 413c3f24.

### Progress and signing off

A **progress report** is a source's keepalive. It gives a time and a `seq`: up to that time, the switch installed no change with a higher `seq`. Agents
and `replay` send one every 10 to 20 ms. A broken connection is not a sign-off. A stream that sends timed changes and no
progress, as `submit` does, signs off those of its switches that have sent none either, when its input ends. A progress report that a sign-off has overtaken,
as one from a paused gateway may be, is dropped. A timed change says as much as a progress report for the moment before it, unless it only deletes
unmodelled rules and its source reports progress: an agent sends the tables that lay under its rule in the next change.

### Untimed changes and resyncs

Timed changes take positions in time order, each once every source has got past its time. `seq`, `after` and
acknowledgements already given win over time. An untimed change, an edit or a set of intents waits for no other switch, and counts as installed
from its position: after the timed changes before it, and at most `--max-wait-ms` plus the clock error before it was placed, even if every source is silent or in a backlog.

A resync that skips numbers, or may have taken the `seq` of a lost report since progress had told of one or had broken off, leaves its source's tables unknown from its last report until the resync has its position. Alarms that rest on
them stay suspicions, and end as `expired`. A stall alone leaves nothing unknown, if the last progress report from before the resync is sent ahead of it, as agents, `replay` and the Rust client do.
