# time5: the fixes 7c3bbb71..e8387fce

Run `script BINARY [--control]` as root. Find 6 needs `PYTHONPATH=python/src`. Each showed at least twice on e8387fce, and each control passes there.
Causes are by reading.

| n | class | script | 7c3bbb71 has it | 0.7.0 has it |
|---|---|---|---|---|
| 1 | 2 | gnmi/first-second-hides-loop.py | no | yes |
| 2 | 2 | gnmi/first-reading-beats-newer-change.py | no | no |
| 3 | 2 | time/phantom-just-after-refusal.py | no | yes |
| 4 | 2 | time/later-report-overtakes-refused-report.py | yes | yes |
| 5 | 2 | pages/half-mended-rack-resolves-page.py | no | yes |
| 6 | 3 | pages/clients-deadline-never-finishes-steps.py | yes, less badly | no |
| 7 | 2 | gnmi/replace-in-two-notifications-alarms.py | no | yes |
| 8 | 5 | gnmi/old-note-keeps-switch-staged.py | no | no |
| 9 | 2 | time/sign-off-of-retired-confirms-phantom.py | no (expired, and an audit line) | yes |

1. **NoneMissed.** A 400 ms loop, 0.2 s after a subscription's sync, gets only `safe`. `Collector::report` folds all that comes while `!is_read` into the resync, even what is dated after the sync.
2. **Tables, Exact.** A first reading that is stamped as it is sent sorts after a newer change that follows the sync. The record keeps the old route, and the gate is firmly wrong. `Told::handle` now puts the reading in `Held`. It needs a switch that stamps later than it copies.
3. **NoPhantom.** A change dated 0.2 s after a refused report is firmly `unsafe` for a loop that never was, though the source resyncs 1 s later. `late_refusals` ends at the refusal. docs/time.md now describes this, but promises.md has no exception.
4. **NoPhantom.** An undo has a silent source's seq. Its next report comes ahead of the refused one (`note_report` takes the undo with no gap), or, with `--backlog` (run once on each of the two newer builds), its queued progress does (each step is within patience). A firm late finding follows.
   The original time3/progress-overtakes-refused-report.py also still exits 1, 4 of 4: the suspicion expires, but a `late`+`audit` line names the phantom 0.2 s later.
5. **Pages.** A lost /24 has a pending repair that is never installed. A report brings back the /25 with the witness, and the page resolves. `awaits_an_install` probes only witnesses.
6. **OnlyTime; gate.md, "Each step has the whole deadline".** Only the gateway was mended. client/src/propose.rs and python's `_submit` still cut the call at deadline + 250 ms. After 50 tries about 210 of 6,000 steps were recorded, and no try had a `safe` verdict (7c3bbb71 gave about 50). `--cli` shows the command. The original clients3/deadline-never-finishes-steps.py exits 1 too.
7. **NoPhantom.** A replace that is told as a delete and an update with one exact timestamp is a firm black hole. `Written::contradicts` begins a new state. This is the price of the fix for coarse clocks.
8. A proxy's old "staged" note beats a COMMIT that a standby with its own folder passed and recorded, so the switch goes back to unmodelled. The record has no dated "not staged" for `recall_staging` to compare.
9. **NoPhantom.** A retired source's sign-off that counts a missing report fills its silence: a firm late finding, withdrawn only when that report comes. Probably `heard_until_us`, which takes `has_signed_off` for all time.

## Second reading of tests (read, not run)

- **sim's seeds.rs against 62fe8025: as strict.** Only additions. Room 0..18 and Stalls 0..12 have their old stories back.
  But Histories 0..48 doesn't replay its old runs: `restore` draws its dice differently, and forces the majority story on 3 seeds. Its assertions are the same.
- **fleet's strain.rs against 62fe8025: stricter assertions, but not a superset.** The old scene killed the judge after over 10 feeds, beside a running standby. Now it is over 10 with the standby paused, or over 0 with it running. Both add `!is_answered()` and keep `ring.check`. I accept it. Keeping the old scene too takes 4 lines.
- **test_console_standing.py:** the first case is the same. The second is inverted ("can't tell" became "cleared" and "perhaps by"). It is as exact, and agrees with the manual that `unsure` is about date and blame. Accepted.
- **gateway's tests: as strict.** One edit is mechanical. The other pins the same number, now for every format.
- order's sign_offs.rs now checks `silences` in place of gaps, with the same bounds. That follows the design, and no longer shows that the span stays unknown (see 9).

## What held

- 15 of the 17 scripts that I reran from those dropped from open.tsv (the two others are in 4 and 6), and both older scripts about `sending`.
- Vouch or retire with a failover, a resync, a late report or a real loop (time/silences.py). It exits 1 for the documented audit line if the source never returns.
- A pending repair of one of 2 or 20 whole racks keeps the page. A refused seq 0 still blocks an undo.

## Leads, not run

- The console's changes were only read. Refusals across raise-format, and mixed releases, weren't run.
- propose.rs gives a second gateway only the time that is left, as each step's deadline.
- A source that keeps retrying a refused line moves `refused_at_us` on, which may turn real alarms unknown again.
- Two gNMI states with one timestamp that write different leaves (a route, then its group) are still merged.
