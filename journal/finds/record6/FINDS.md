# Finds of the tester `record6`, at fdfba016

Unchanged release build, default settings, no node fault in any. Scripts need root, and `scene.py`, `fabric.py` and `rig.py` beside them.
Each showed in every run (at least three), and each control passed twice. The machine's load was 120 to 250. Paths are under `crates/`. Causes and fixes are from reading; no fix was run.

## 6. A report just before a gated change hides a loop for the whole install (the worst)

- **Script:** `report-just-before-gated-change-hides-loop.py`. **Class 2.** T3, B7; agent.md ("if any switch makes an overlapping change before the router has installed one"). **0.7.0 too.**
- **What happens:** spine1 sends a subnet to leaf1, whose default leads back, and reports that at once. 5 ms later the subnet is gated for leaf1, which has a real agent and installs it 2 s later.
  The report still waits for the watermark, so it is placed second and judged with the pending value. Both are `safe`, and `watch` has no late finding and no `unchecked` line.
  7 of 8 loops go unreported if one unrelated source is 25 ms behind (not stale). 2 of 8 did with none behind (`--prompt`, run once).
- **Cause:** the gated step is stamped at the watermark, up to 51 ms in the past (`Stamper::untimed_at_us`), so the report isn't late, and no rewind judges it without the step.
  But `WatchedChange::placed_us` (gate/src/installs/overtaking.rs) is the present, so `open` takes the report for one that a rewind covers.
- **Fix:** take `placed_us` from the step's stamp. Mending 1 should end this too.

## 1. An untimed change overtakes a timed report that was sent 20 ms before it

- **Script:** `untimed-change-overtakes-received-report.py`, and `--missed`, `--step`. **Class 2.** T2, T3, B7. **0.7.0 too** (the plain scene).
- **What happens:** all switches report progress, one unrelated one 30 ms behind. a reports that it no longer points at b. 20 ms later an untimed change points b at a.
  That is `unsafe` for a loop that never was, and is never withdrawn: 8 to 10 of 10. With `--missed`, 6 of 10 real loops of 20 ms get only `safe`.
  With `--step`, b's line has a true `time_us` but comes as an atomic step, and the same happens. My recorder met the miss with no lag added.
- **Is it promised?** time.md says that an untimed change "counts as installed from its position", and gate.md that `time_us` doesn't order a step. That may be read to allow it.
  But the position was taken after the report's `time_us`, and the step is dated before it was sent.
- **Cause:** `untimed_at_us` (order/src/stamper.rs) goes back by up to the longest wait, and `Doubts::new` (rewind/src/doubts.rs) allows an untimed step no blur. A larger `max_wait_ms` should widen it.
- **Fix:** if a waiting report overlaps the step, date the step at the present, so that the report is late and is rewound. Reports on their way need the same, or a blur.

## 5. A pending inverse is `clear` although the change that made it safe has failed

- **Script:** `rollback-is-clear-after-failed-install.py`. **Class 2.** K1. **0.7.0:** has no pending inverses (`not_pending`), so the script exits with 0.
- **What happens:** two installed changes are undone while a third is pending. The first inverse is safe only thanks to the third, whose install then fails. The third's undo is safe thanks to the second inverse.
  The first inverse is told `clear`, and installing it makes a loop. Every verdict is `safe`. The script keeps the switches' state itself.
- gate.md does say that another's failure doesn't make an inverse `gate_again`. But K1 still says that no order or failure of installs makes a fault that no verdict showed.
- **Cause:** `InstallTable::set_back` (gate/src/installs/table.rs) skips rollbacks, and nothing judges the state that they now lead to.
- **Fix:** judge such an inverse again without the failed change, and give a late finding. At least call it `unchecked`, and say so in `wait`.

## 2. `history` calls overtaking reports `safe`, past the 16th

- **Script:** `history-calls-overtaking-reports-safe.py`. **Class 2.** H7, H3, T15. A variant of record1's `history-calls-unchecked-changes-safe.py`. **0.7.0:** `watch` has no line at all here, so the script exits with 2.
- **What happens:** 40 timed reports overtake a pending install, and each really loops. `watch` names 16, and has `"others": 24` with no `other_positions`. `history` gives those 24 the standing `safe`, `--result safe` finds them, and `--result unknown` doesn't.
- **Cause and fix:** `publish_unchecked` (cluster/src/leader/installs.rs) sets only `others`. Fill in the runs, as `Reviewer::give_up` does. By reading, `status`'s `crowded_changes` lacks these too.

## 3. An untimed report that overtakes a pending install gets no `unchecked` line

- **Script:** `untimed-report-overtakes-install-unseen.py`. **Class 2.** B6; agent.md's "any switch". **0.7.0 too.**
- **What happens:** an `agentless` switch's report is `safe` only thanks to a pending value on a switch with a real agent. The loop stands for 3 s, and `watch` says nothing. With a `time_us` it is `unchecked`.
- **Cause and fix:** `TimedReport::of` and `note_if_timed` take only timed lines. Open untimed reports too, dated at their placing. By reading, edits have the same gap.

## 4. The retry of a file of steps calls recorded steps `held`

- **Script:** `retry-of-steps-calls-recorded-steps-held.py`. **Class 2.** G10, G4. **0.7.0:** the command gives those lines no answer at all.
- **What happens:** three steps are recorded under a key, and another submission overwrites the first. Every retry rightly refuses that, but answers the others `held`: "waits for an earlier step, which wasn't recorded".
  A sender that lost its first answer never learns that they are recorded, and so doesn't install them. Without `step`, the lines get their first verdicts. HTTP shows it too.
- **Cause and fix:** `send` (gateway/src/steps.rs) takes a step with no `Ack` for unrecorded, and the refusal as undone has none. Go on after that refusal, at least to look up the later steps' outcomes.

## What held

The list of promises is shared/PROMISES.md. Pages, plans, diffs, wrong clocks, the proxy and damaged or full disks weren't covered. My own checkers have no test with planted lies.

- **The earlier recorder and its checker,** 12 runs with 3 and 5 log nodes, broke nothing. They had kills, pauses, one-way cuts, splits, old and empty disks, replaced nodes, long outages, TLS, retention, rewrites, crowds and the Python client. Three aimed cut links at the gate or deploys.
- **`tools/brief.py`, `bcheck.py`** (mine): 9 runs, 42,000 changes and 5,000 true brief loops, with 17 hazards of reporting, 7 of the runs under node faults. No phantom, and every suspicion ended.
  The only loops missed in silence were find 1's (later runs kept untimed changes 80 ms clear), and those inside a span whose reports were lost or refused. 378 searches and all their lines equalled `watch`, also after a restart.
  Three first alarms of the checker were its own: a change blamed by another witness, a race of a malformed line with its correction, and black holes in an added VRF. It now accepts the first.
  With mock agents, 27 of 211 overtaking reports had no `unchecked` line. All came within 120 ms of the install, which I put down to the known 100 ms.
- **`tools/backlog.py`:** 6 runs, each of 1,500 hidden loops and 1,500 phantoms behind a stale switch, while leaders and verifiers were killed. All were found or withdrawn.
- **`tools/deploys.py`:** 5 runs, 11,400 positions, with failed installs and rollbacks, three under cuts and failovers. The record equalled the switches at each end. Its loops are too rare to meet find 5.
- **`tools/wide.py`, `widecluster.py`:** up to 700 ports a switch, over 256 lists and rows of over 1,024 filters. 6,400 steps of `check`, and 7,150 on clusters with intents and a kill, equalled `--from-scratch`.
  1,900 witnesses and 386 audit lines were true paths on my own tables, as far as their first rewrite. 7 networks and 2 audits were too slow to compare in full.
- 30 mended scripts of record, record1, record4 and time3 still pass. A file of steps met its deadline through six kinds of outage, in the command and in Python.

## Leads

- If a client reuses one `sending` across submissions, against the manual, the refusal of an unnumbered gated line is given to another switch's *report*, and that switch isn't made blind. 7c3bbb71 judged the report. See `leader/copies.rs`.
- `wide.make(1072, 200, 60)`, with 5 switches and 900 rules, takes `check` 14 s of CPU and `--from-scratch` 0.7 s. 0.7.0 is as slow.
- A loop inside a span of lost or refused reports usually leaves no `unchecked` line: the resync is plainly `safe`. Nothing promises one.
- Not run: find 1 with edits, intents or `undo`; find 6 on a source with no agent.
