# Finds of the tester `time3`, on b4

Scripts need root, and `scene.py` and `common.py` beside them. Paths are under `crates/`. Causes and fixes are from reading; no fix was run.
Each find showed at least twice on b4, and each control passed (once).

## Caused by the fixes (62fe8025 passes)

### 1. The `time` file keeps a lead that no clock has any more: all sources are stale, and the gate is shut
- `restart-keeps-lead-of-mended-clocks.py` (`--long`). **Class 3.** T13, T7, T21, B9. Defaults.
- The sources are an hour fast. All nodes are stopped, the clocks are put right, and the nodes start. With every clock right, `lead_us` stays at an hour: all 5 sources are stale, prompt reports are `unchecked`, and the gate says `blind_spot`. It had not moved after 70 s. With no restart, or with the `time` files deleted, the lead is gone within 10 s.
- A report that was still dated by the fast clock waited 57 s for its position (`restart-matrix.py BIN 0 0 --ahead`, once; 62fe8025 gives a phantom there instead).
- **Cause:** `HandedTime::over_a_restart` keeps `lead_us`. `Clock::resume` (order/src/clock/handover.rs) makes it each voter's `best`, so the new leader never sees the step back, and takes it for a backlog. By reading, a plain failover at that moment does the same.
- **Fix:** a source whose progress is far *before* what the log shows it to have reached (`Coverage::reached_us`, or the time of the note) has stepped back: drop its inherited vote.

### 2. After one refused timed line, real loops through that switch raise no alarm in `watch`, even after its resync
- `refusal-turns-alarms-unknown.py` (window of 3 s). **Class 2.** S7 (docs/blind-spots.md line 35 still says "Verdicts of reports take no notice"), V9, T9.
- One clashing line for the border is refused, and its source reports on. spine1's later, prompt change makes a **standing** loop. It gets `unknown` (`stale`) while `status` lists no stale switch, and is then withdrawn as expired. After the border's resync `audit` lists the loop, but `watch` never tells of it. 62fe8025 says `unsafe`. (I didn't test pages.)
- Rule G justifies the `unknown`, but then S7 has been weakened without a word. It doesn't justify the silence after the resync.
- The gap also reaches back over a resync: a refused line dated *before* the switch's last resync voids all time since (`needless-gap-hides-loop.py --copy`).
- **Cause:** `seen_until_us` and `handle_refused` (order/src/sequencer/seen.rs); `take_up_doubted` drops the audit after the window.
- **Fix:** when a refusal's gap ends, audit the steps whose suspicions expired on it. End a refusal's gap at the first resync dated after it. Settle S7.

### 3. A refused report that is mended voids the good reports held behind it, and their real loop is missed
- `mended-refusal-hides-later-loop.py`. **Class 2.** T3, V9. Defaults, no fault.
- Report 1 has a typo. Reports 2 to 4 are held, and have a loop of 0.5 s. Report 1 is sent again, mended, with its true time. The log has everything with true times, but the loop is `unknown` (`stale`) and then `expired`.
- **Cause:** `retain_refusals` (seen.rs) ends the gap at the stamp of `placed_seq`, the *last* released report, and not at that of the report which paid.
- **Fix:** end it at the paying report's stamp (here, no gap at all).

### 4. A gated line's `time_us` makes a gap in a healthy source
- `needless-gap-hides-loop.py --gated`. **Class 2.** T3, V9. Defaults.
- A gated line for the border has a `time_us` 2 s old (as from a trace or a prepared file). The border's source never missed a report, but it is now unknown for those 2 s, and a real loop of 0.5 s through it only expires. By reading, an older date voids the whole window.
- **Cause:** `Sequencer::place` calls `note_redated` for gated changes too. (`Cases::note_dates` does leave out `Timing::Gated`.)
- **Fix:** leave gated steps out there as well: they aren't installed yet.

### 5. A vouch's gap stays after the source has filled it
- `needless-gap-hides-loop.py`. **Class 2.** T3. Defaults.
- spine1 is stale and is vouched for. It then sends every report with its true time, 2 s late. Its real loop of 0.5 s gets no alarm. docs/time.md now lists this gap, but T3 asks for the alarm, and by rule G the time is known, since the source saw it.
- **Cause:** `set_trust` -> `note_silence` stores a gap that nothing shrinks. By reading, the same for `retire` and removal.
- **Fix:** treat it as "not yet covered": drop it once that source's own unbroken reports and progress cover it.

## Mended bugs that still show (62fe8025 has them too)

### 6. record1 4 is not mended: its own script fails
- `../record1/slow-step-in-a-crowd-stops-all-rewinds.py`, 3 of 3 runs, one of them with only its control beside it. **Class 3.** T5. With `--wait` the late finding took **73 s**. The control takes 0.1 s, and all eight verdicts took about a second, so the dev profile hardly explains it.
- **Cause:** not found. Five of the crowd end as `unchecked` only after the 73 s. Check that this judging's cost is in `Engine::work()` at all, and above the `PLAIN_WORK` that `Budget::charge` forgives at *every* call.

### 7. time 3: progress that overtakes the refused report confirms the phantom
- `progress-overtakes-refused-report.py`. **Class 2.** T2, T10. This is the trap that time/FINDS.md 3 names.
- An undo took seq 2. The source comes back with progress "seq 2", and its own report 2 follows. The phantom is a late finding within 0.1 s.
- **Cause:** `take_or_keep` (order/src/sources/mod.rs) believes progress once its `seq` is taken, by anyone.
- **Fix:** when an untimed step takes a `seq` of a *stale* source, let progress that counts that `seq` cover only the time from that step on, unless the source's own copy agrees.

### 8. time 3: a sign-off switches both new sorts of gap off, and the phantom is confirmed
- `sign-off-ends-refusals-gap.py`: a report is refused, and the source then signs off. The switch is still listed as blind, but the phantom is a late finding at once.
- `sign-off-hides-redated-report.py`: the sign-off arrives just before a late report that must follow an undo. A phantom, and no `unchecked`.
- **Class 2.** T2, T22. Defaults.
- **Cause:** `seen_until_us`, `handle_refused` (seen.rs) and `note_redated` (gaps.rs) ask whether the switch reports progress *now*.
- **Fix:** ask whether it was a source at the report's time, or drop the test.
- Same cause, class 5: for a source with no progress reports, a late atomic step that holds a loop of 0.5 s gets plain `safe`, and not the `unchecked` line of docs/time.md (`atomic-step-without-progress-hides-loop.py`).

### 9. record1 6: a harmless step's `expect` still excuses another's standing loop
- `audit-takes-expect-of-harmless-step.py`. **Class 2.** T12, T13. Window of 3 s.
- An old `set_group` makes a loop. A later old `set_port` that alters nothing has an `expect`. The only late finding blames that one, and is `expected`.
- **Cause:** `likeliest_cause` (rewind/src/audit.rs) takes the last of equal rank, and groups and ports have no narrower prefix.
- **Fix:** prefer a step whose verdict suspected that topic, and say `expected` only if all steps of the best rank expect it.

## New, and in 62fe8025 too

### 10. After a restart with clocks set back, an old report is ordered after a newer untimed change, and a phantom is confirmed
- `restart-with-clocks-set-back-makes-phantom.py`. **Class 2.** T2, T20 (which promises `unchecked`).
- Sources measure. spine1 is cut off and changes a route. All nodes restart 10 s slow, and the other sources follow. An untimed change 3 s later is `unknown` (`stale`), and becomes a late finding of a loop that never existed as soon as spine1's report arrives, dated on the old time. Also with unmeasured sources and no `time` files (`restart-matrix.py BIN -10 -10 --reboot`, once on each).
- It doesn't show if spine1 redates its report to the new time (`--redated`), so the report's old date is the trigger.
- **Cause, unsure:** the untimed step is stamped at the old frontier, which is before spine1's last progress and report on the old time.
- **Fix:** while the present is behind the logged time, treat order between new steps and reports dated on the old time as doubted.

## Second reading of altered tests

| test | ruling |
|---|---|
| truth clocks.rs, `and_beside_untimed_changes_…` | **Looser** (`honest_story`, for restarts beside an untimed change). Justified by the ruling on K10: it still forbids phantoms and silent misses. It does give up a case of K16/K80 (right clocks) wherever the `time` file is of no use: a reboot, or over two minutes. Keep the strict form as an expected failure |
| truth clocks.rs, `known_issue_nodes_that_reboot_slow…` | New, and admits that K11 is open. `slow-nodes-hide-backlog.py` now exits with 2, which is no pass |
| truth random.rs, the two tests of unsure cycles | Stricter on phantoms (none at all). Looser on misses (allowed if `unchecked` or expired), which the ruling on K13 justifies. The first no longer checks misses in the *clocks'* order, only in the true one: put that back, with the same excuse |
| truth service.rs, `excuse_late_findings` | It merges two counts, so a late finding with an unsure cycle would now be excused as `within_clock_error`. Only the four pinned seeds guard against those. Acceptable, as the product no longer sets the flag. The rest is harness. Note that it stores gaps and `Reached` without loss or delay |
| truth unknown.rs, `a_report_that_a_resync_has_overtaken…` | Stricter for the real loop (an alarm, not just the word). Looser for the other case: a suspected and withdrawn loop now passes. **No ruling justifies that:** all three reports come together and none is lost, so the trace has no gap. Keep the old `!told.contains("loop")` for that case |
| truth crowds.rs, main.rs; gaps.rs, mishaps.rs, proofs.rs | Additions only (the three new files not read). `the_orders_of_a_slow_change_are_not_all_tried` asserts only `crowded > 0`, and bounds no work: see find 6 |
| `a_gateways_wrong_clock_causes_no_phantom` | Justified by K12, and its assertions are the same. But the gap is now 1 s plus the start-up delay. Once that delay passes 1 s, a skew of 2 s swaps nothing, and the test passes idly. Use a larger skew, or one origin |
| fleet/gate.rs, `play` and `check` | `check` is stricter (it compares `unmodelled` too). `play` alters the workload only for an empty change turned down as `blind_spot`, which is now reported. That follows from rule D. Nothing checks that the blind spot is a true one, so a wrong one that never ends, which used to stop `play` from finishing, now passes. Assert that a report of that switch is held |
| fleet/strain.rs | As strict or stricter: it now asserts that the kill comes before all is answered. It no longer has a running standby at the kill |
| net formats.rs, released-format.txt | **The last release can read these.** `Notice` is JSON even in binary, `Subject` only reads that JSON, the faults' types are JSON without `deny_unknown_fields`, and `Packed` is a renamed bool (of wider meaning). `mixed.py` ran new log nodes with old verifiers and gateways, and then old log nodes on those folders with new verifiers: history, a firing alert, its end and a late report's alarm were right. An old gateway drops `other_positions`, and keeps `others`. **But the guard is looser, with no ruling:** `Notice` and late.rs are exempt for good, so a renamed or retyped field, which JSON doesn't survive, now passes. Keep their lines, as was done for `Debts` |

## What held

- Recorders under faults, 60 s each, with no broken promise: crowds with `--truth` (4,636 changes, 521 lasting findings); `--truth --retention 2` (2,802 positions); `--timed` with all clients (about 9,500).
- The scripts of time 3 to 11, K10, K16, K17, and record1 3, 5 to 9 and 11 to 13 pass. Those of time 1 and 2 fail, and aren't listed as mended.
- An audit that waits for a stale switch outlasts a failover, a restart of all nodes, and that switch's skipping resync (`doubted-audit.py`).
- Restarts with nodes and sources 0 or 10 s off, measured or not: no phantom and no silent miss, but for find 10.

## Leads

- By reading, `expire_pass` still ends an audit that timed out as if it had found nothing.
- A refused report with no readable `time_us` opens no gap. A resend refused as past retention opens one from its old date.
- An open refusal's gap that is stored, and then paid under a leader of the old release, is closed by the next new one at a far later stamp.
- Not run: retention held by a review's floor over a long soak; `Backfill`; long outages in the recorder.
