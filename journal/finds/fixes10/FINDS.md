# fixes10: `git diff 892fd6db d10447f5`, but for feeds and model

All four finds are worse than on 892fd6db. Each control passes on d10447f5. The machine's load was about 190 throughout.

## 1. A held untimed change is dated at its release (class 2)
`held-untimed-change-is-dated-late.py [--missed] [--after]`. Promises: no phantom, none missed, "an untimed change waits for no other switch" (T1).
An untimed change follows a timed report by `seq` or `after`, and that waits for its turn behind an unrelated source (30 ms slow, not stale). It is then dated at the present, and so after
timed changes that other switches installed after the leader had it. 10 of 10 give a late finding for a loop that never was. With `--missed`, 10 of 10 real loops get no alarm: they are suspected and withdrawn.
892fd6db: 0 phantoms, and 9 of 10 loops told. 0.7.0: 0 phantoms. time.md's "counts as installed when it takes its position" covers it in words only, since here it is hopcheck that holds it.
Cause: `place_change` stamps with `untimed_at_us()` at release (order/src/sequencer/mod.rs). Mend: keep the arrival's time in the hold, and use the later of that and the frontier.
By reading, an untimed report that a gate's reservation keeps off, and an atomic step that waits for a `seq`, have the same.

## 2. An inverse that nobody waits for has lost its `unchecked` line (class 2)
`unawaited-inverse-loses-its-line.py [--reported]`. It is record6's find 5 with no `wait`. With `--reported` the controller has installed the inverse and reports it, as gate.md allows.
The switches loop, all verdicts are `safe`, and `watch` is silent. 892fd6db gives an `unchecked` line in both forms. On 0.7.0 the scene can't be set.
The gate's promise is only for senders that wait, but CHANGELOG says that such an inverse is `gate_again` or gets a line, and this one is told neither.
Cause: `set_back` (gate/src/installs/table.rs) now only denies an inverse of an installed change, and a denial reaches only a waiter. Mend: give the line too if a denied inverse is confirmed, or runs out, unwaited.

## 3. Unrelated untimed reports make an agent's reports `unchecked` (class 5, a flood)
`untimed-traffic-makes-agents-reports-unchecked.py`. A real agent reports 16 routes a second, a controller deploys other routes there, and an agentless switch sends 200 untimed reports a second for yet others. No fault.
d10447f5: 26, 18 and 22 `unchecked` reports for 95, 71 and 106 deploys (the last with no added latency), and 4 at 20 untimed reports a second. 892fd6db (twice), 0.7.0 and the control: 0.
Cause, by reading: an untimed step lifts the frontier to the present, and `stamp_untimed` dates the next gated step no earlier. So gated steps don't "keep the early date", and a report that loses its `seq` to one is redated, with a gap.
`lags_gated_steps` (order/src/sequencer/standing.rs) also leaves the frontier out, which `lags_untimed_steps` had.

## 4. An outdated gNMI notification stays in the record if the switch's clock is fast (class 2, outside the assumption on clocks)
`gnmi/fast-clock-keeps-outdated-notification.py`. The clock is 2 s fast, and the first resync (20,000 routes) takes over twice `gnmi_delay_ms` (50 here; it didn't show at the default of 1000). The record keeps the outdated route, and the gate records a loop as `safe`.
892fd6db subscribes afresh, and is right. 0.7.0 has it. journal/bugs/gnmi-future-timestamp.md means to keep such a switch checked.
Cause: `distrust_future` (proxy/src/collector.rs) goes by the time since the sync, though the stream isn't read during `resync` or `read_again`. Mend: count from when the stream was heard to be empty, and lower it only once `held` has let those go.

## Second reading of altered tests
By reading; none was run. No test was removed. `fleet/`, `cli/` are those of crates/cluster and crates/hopcheck.

| test | was the old one wrong? | is the new one as strict? |
|---|---|---|
| fleet/installs/evidence.rs `a_rollback_that_counted_on_a_failed_change_is_unchecked…`, now two tests | Half. It demanded the wrong `clear`. Its demand for a line, made after a wait, was right for senders that don't wait | **Stricter for waiters, looser for others.** The new test waits, and demands no line. None has an unwaited inverse: find 2. `an_inverse_that_finishes_a_rollback…` keeps the old assertions for the other sort |
| same file, `a_proxys_resync_ends_its_own_clear_change…` | Yes: a bare `controller` key made a change a proxy's | Stricter: both old inputs stay, with the mark as a third |
| fleet/pending.rs `so_is_one_that_was_waiting_for_its_turn…`, now `…on_its_way…` | Yes: it needed the gate to pass a report that the leader had | Yes. Same assertions, and untimed.rs has the old scene |
| fleet/installs/mod.rs `racing_controllers…`, `World::undo` | No, loose | Stricter: each `gate_again` must name a real undo, and their count is bounded. `undo` passes `UndoTerms::not_installed`, the presumed word of format 1. So **no random or racing test plays an explicit `--not-installed`** in format 2, which now differs (`is_disowned`); only one scripted test does |
| fleet/installs/random.rs | No | Stricter: same seeds, inverses of installed changes are judged, and a second sender |
| cli/proxy/telemetry.rs `nor_does_it_stay_in_place_of_the_second` | Yes: it demanded that the outdated value be reported | Stricter |
| cli/proxy/telemetry.rs `skipped_states_leave_a_gap…`; cli/upkeep/rights.rs | No | Stricter: assertions were only added |
| cli/proxy/batches.rs `nor_do_routes_that_a_packet_meets…` | No | The same, refactored |
| truth mixed.rs | Yes: it allowed dating back by 51 ms | Stricter one way. But it demands a date no earlier than the *placing*, which is find 1, so **it will need changing** to the arrival |
| truth clocks.rs `nor_that_the_nodes_came_back_fast` | No | The same: the same draws in the same order |
| sim seeds.rs `Stalls`, 12 to 16 seeds | No | Stricter: the old seeds stay |
| promises `walk_audit` | Loose | Stricter: a summary must cover the step |
| proof `recheck.rs` | Loose | Stricter: excused only for steered addresses. Still on any switch, as its comment now says |
| feeds reserves.rs `with_routes` gains a `table local` route | No, but its dump of `main` alone would now be doubted | Yes: the expectations are the same, and without the line some `unknown`s could pass for the wrong reason |
| feeds cabling.rs, agent scene.rs | No | The same: a `pub`, and a new field |

## What held (scripts in held/)
- The gate's wait: a waiting report was seen in all 72 tries with clocks from -200 ms to +5 s, when held by `seq` or `after`, in an atomic step, and behind 64 silent sources. Seven streams of 200 gated lines beside timed reports stayed in order, all `safe`. A file of 100 gated steps took 3.4 s.
- Timed and untimed switches, 677 random histories, with leaders killed, and with a log node and a verifier of 0.7.0: no phantom, miss or `unchecked`.
- Untimed resyncs: 20 cases had a line just where time.md says, also atomic and across a failover.
- With real agents: gate.md's way out of an inverse's `gate_again`; a report that overtakes a late-read install (12 of 12 lines); a real shut is confirmed at once.
- This build's agent, `submit` and Python's resyncs against a cluster of 0.7.0. A busy gNMI switch that stamps late ends with the right record.

## Leads, not tried
Restores (no scene was run), TLS, lost carriers on VLANs and bonds, the reservation in find 1, a 0.7.0 proxy, and a false line for the unwaited inverse that "undo it, and gate its `ops`" leaves.
