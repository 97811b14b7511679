# Waiting until a change is clear

## The problem

A verdict is right for the cut before its change, but nothing told a sender that the network had come to that cut. On the tutorial's network a spine's withdrawal passed
because of a border's reroute, and looped if it was installed first. Five racing controllers that don't wait made 94 faults in 8 seeds of `cluster/tests/fleet/installs.rs`.

## What was decided

Only the chosen design was built. The others were weighed on paper.

| question | chosen | the others |
|---|---|---|
| Who orders the installs? | The leader, when a sender asks | Verdicts that name their dependencies: senders can't see each other's installs. Holding the verdict back: that slows senders which never confirm |
| What could alter a verdict? | Any overlap of prefixes | Only changes on the paths that the verdict walked. A prefix that moves on 6,000 switches could then move on many at once, where now it moves on one at a time. It needs the engine to say what it read |
| When are dependencies found? | At a wait, one at a time, the latest first | At each gated change. A filter would then list 600,000 |
| Who hears of a time-out? | Those who wait at that moment | Every later overlapping change. That costs a scan for each change of a sender that never confirms, and tells nothing: gated again, it gets the same verdict |
| From when do the 30 s count? | The end of the latest wait | The verdict. Then a change behind one that times out expires itself a moment later, uninstalled, and a third is cleared on top of it |
| What is stored? | The positions of the pending changes, 3 bytes each, in pages | Nothing, as for agents: after each failover every overlapping wait would take 30 s. Whole footprints: 20 MB to decode before a new leader could start |
| What if too many are pending? | New ones aren't tracked, and nothing is clear until those have expired | Dropping the oldest, which clears a change on top of one that nobody has installed |

An agent's `installed` doesn't say whether it saw the install or gave up. But it counts only once the reports before it are placed. So a report that writes a pending change's rule
is taken for a failure. That is too careful for filters, since a router installs them under its own ids: those behind are gated again for nothing.

## The far end of a shut link (R50)

The ruling was that a link which is reported down while its other end's unshut is pending gets only a suspicion. That was built, landed, and broke the promise check: a sender that never
confirms made real alarms `unknown` for 30 s, nothing ever ended those suspicions, and a new leader confirmed some by late findings. The record also still had the black hole, for audits to list.
It was taken out. Instead `gate/src/shuts.rs` stays, and keeps the unshut from being gated for as long as the shut is pending and the far agent hasn't seen it. Pending changes outlast
a leader, and a sender can renew them, which closes the cases of a failover and of a slow install. A plan that wasn't gated counts as installed when it is recorded.

## Numbers

In the dev profile on a busy machine, 700,000 changes that nobody confirms, with their expiry and checkpoints, took 4.2 s: 6 µs each. They logged under 8 bytes each.
With one install in 12 failing and nearly all changes overlapping, 1,066 installs needed 691 further gatings, since each undo fails all those behind it. In 300 seeds, 38,349 installs made no fault, against 4,024 faults without the waits.

## Reference

The details that the manual leaves out, as of 413c3f24.

### Pending changes

The leader indexes the [pending changes](../docs/gate.md#installs) by prefix. A wait stands behind the latest earlier one that overlaps it, and looks again when that ends.
The positions of the pending changes are logged every 200 ms, or within 20 ms of a confirmation, which is answered only then. A new leader reads those changes back from the ledger
while it goes on gating, and gives each its 30 s anew.
